# The diskless agents of a killed `--take-over` stay, and keep the next try off their hosts

Script: `test/privileged/launch/orphaned-heir-bars-take-over.sh`.

**Found by** a model that tested the system.

**Class:** HANG. The trigger is ordinary: a `kedge run --take-over` is killed while it waits for the job.

**Promise:** docs/run.md says that diskless agents that lose their connection drain and then end, and that `--take-over` moves a running job.

**How it shows:** The old allocation goes on with the job. The waiting agents hold nothing, but stay. Each new `--take-over` on their hosts exits with 3, since another agent listens on the socket.

**Cause:** `HoldRope` calls `AwaitIdle` for any diskless agent whose rope breaks. That asks the store's leader, which is the other allocation's, and waits until that job has no ranks.

**Release 0.5.0** passes the script.

**Fix.** Such an agent also ends once two statuses in a row list its allocation as waiting in the lobby, and not ready. It holds nothing there. The same goes for a waiting agent in Slurm that gets SIGTERM.

**Cost.** They end about 20 s after the kill, since the dead launcher's offer stands for 15 s. An agent whose connection only falls silent still stays, as its launcher may be suspended.

# After both sides of a hand-over died, `kedge run` gave up before its agents might claim the store

Script: `test/privileged/launch/dead-hand-over-bars-start.sh`.

**Found by** a model that tested the system.

**Class:** HANG. The trigger is unusual: both allocations die in a hand-over, the operator gives a command, and `--node-wait` is less than about 16 s above `--restore-wait`.

**Promise:** Status 75 means that the same command resumes the job, and killing nodes may cost only time.

**How it shows:** The operator pins a checkpoint with no agents running. Each `kedge run` on healthy nodes then waits `--node-wait` for the cluster to answer, launches nothing, and exits with 75. After a crash outside a hand-over, the same command resumes.

**Cause:** While the store log names a hand-over, `mayClaim` in internal/control/epoch/role.go has a stranger wait two leases plus `--restore-wait`. Its short cut for dead voters never applies to a vacant entry, such as a command leaves. The supervisor's `place` allows only `--node-wait`, or 30 s, and each run's agents begin the wait anew.

**Release 0.5.0** has it too.

**Suggested fix:** Before the first launch, let `place` wait for as long as the claim can take. Or let a stranger claim a command's vacant entry after two leases.

**Fix.** An agent looks behind the commands' claims for the allocation's last epoch, and asks whether its voters are dead. So a command no longer changes the wait. To let a stranger claim any vacant entry sooner would put it ahead of living donors, which may have the only copies.

**Test.** The script, which failed before the fix.

**Cost.** A few reads at each look of such an agent. The whole wait remains if the old nodes are silent, or the successor had yet to claim. A `--node-wait` below it then still ends the run with 75.

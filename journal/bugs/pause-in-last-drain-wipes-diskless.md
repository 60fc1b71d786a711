# A short pause of two nodes during the last drain loses a diskless job's last checkpoint

Script: `test/privileged/launch/pause-in-last-drain-wipes-diskless.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is unusual: nodes in two domains pause for longer than `--restore-wait`, which is 30 s by default.

**Promise:** docs/run.md says that while only the memory of diskless agents has a checkpoint, `kedge run` waits until the allocation ends or it gets a third signal. The promises page says that a pause may cost only time.

**How it shows:** A job on five racks has finished, with an hour to its deadline. The two holders of one shard pause during the drain. About 13 s later, with `--restore-wait 3s`, `kedge run` exits with 8 and ends every agent, while it advises starting agents on the nodes that may hold the rest. The next run resumes from step 1 in place of step 3.

**Cause:** `drain` in internal/launch/drain.go takes any error from a leader as its word that no copy is left. But `newestStranded` gives `Unreachable` after only `--restore-wait`, for holders that are merely absent.

**Release 0.5.0** passes the script.

**Fix.** If the drain fails for want of the newest checkpoint's or a pin's copies, and a diskless node is down whose agent's command has not ended, `kedge run` asks again for `--node-wait`, and says so.

**Cost.** A job that has really lost both holders in its last drain may exit that much later. Under Slurm one command runs all the agents, so a dead node cannot be told from a paused one. A pause that outlasts `--node-wait` is taken for a death, as it is during the job.

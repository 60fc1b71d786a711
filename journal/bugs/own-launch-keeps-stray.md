# Without `kedge run`, a thawed rank wrote into the next run's output

Script: `own-launch-keeps-stray.sh`. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** A program was started by hand on running agents. Its node froze, it was started again elsewhere, and the old rank thawed and appended three steps.

**Cause.** Only `kedge run` told a restore to [replace its outputs by copies](thawed-rank-appends.md).

**Why it stayed open in 0.4.0.** A fix was built: the leader told a restore that another run's ranks might be alive, and the restore then made the copies. That [lost a script's lines](own-launch-cuts-script-off.md), which 0.3.0 keeps, so it was undone.
A [lease](../fence.md) holds a replaced process for good, which is right only where a launcher then ends it. By hand, that process may be a notebook, or the driver of the next run.

[One place for the claim](../fence.md#where-the-claim-lies) does not reach it. That settles where a rank looks, and three things are still missing by hand. None of these was built:

- Nothing says that old ranks may be left. The leader knows that only within one allocation, and to claim always would cost each run 5 s.
- Nothing ends a held rank. It could instead lose its descriptors for the outputs and go on, which would pass the script, but not stop one that opens them by name.
- Every program with outputs would get the timers and the holds, which 0.3.0 does not have, even on one machine.

A lock that each rank holds beside its output was weighed too. It would show that an old rank lives, but not what to do about it. A copy cuts off a script on another machine along with that rank, since
both are only descriptors for the same file. A refusal stops the jobs whose frozen node never wakes, which 0.3.0 resumes rightly. And some parallel file systems have no locks, or drop those of a silent client.

**Closed.** [Each run appends to a file of its own](../a-file-for-each-run.md), which needs no launcher.

# Without `kedge run`, a thawed rank wrote into the next run's output

Script: `test/bugs/review/own-launch-keeps-stray.sh`. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** A program was started by hand on running agents. Its node froze, it was started again elsewhere, and the old rank thawed and appended three steps.

**Cause.** Only `kedge run` told a restore to [replace its outputs by copies](thawed-rank-appends.md).

**Why it is open.** A fix was built: the leader told a restore that another run's ranks might be alive, and the restore then made the copies. That [lost a script's lines](own-launch-cuts-script-off.md), which 0.3.0 keeps, so it was undone.
A [lease](../fence.md) holds a replaced process for good, which is right only where a launcher then ends it. By hand, that process may be a notebook, or the driver of the next run.

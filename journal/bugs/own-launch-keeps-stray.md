# Without `kedge run`, a thawed rank wrote into the next run's output

Script: `test/bugs/review/own-launch-keeps-stray.sh`. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** A program was started by hand on running agents. Its node froze, it was started again elsewhere, and the old rank thawed and appended three steps.

**Cause.** Only `kedge run` told a restore to [replace its outputs by copies](thawed-rank-appends.md).

**Fix.** With its choice of a checkpoint, the leader now says whether another run still has a rank connected, or a node of this allocation has not been heard from. Outside `kedge run`, the restore then makes the copies.

**Test.** The script.

**Cost.** The choice has one more field, and the probe's answer one more argument. Such a restore needs room for the copies.

**Not covered.** A program that is started by hand has no [lease](../fence.md), so an old rank can still reach an output that it opens anew for each write. A lease holds a replaced process for good,
which is right only where a launcher then ends it: by hand, that process may be a notebook, or the driver of the next run. A new allocation also knows nothing of the last one's ranks.

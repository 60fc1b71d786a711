# Nodes that were never heard counted as heard once the job had saved

**Found by** a model that tested the second round of fixes to the leader. It is what the fix in `outage-stalls-new-allocation.md` had left.

**How it showed.** Step 20 was on two nodes only. The next allocation had neither, and the store turned read-only before its last
node joined. The job resumed from step 10 and was told that step 30 was saved. A later allocation on the two nodes restored step 20.

**Cause.** When the roster forgot the two nodes, it said so only in the next store log entry, which was never written. The first
commit cleared that mark, and the leader concluded that all had been heard.

**Fix.** The catalog notes for the whole epoch that the roster forgot a node before the first save. Only a reset clears that. The
save therefore waits until the store log has its gap, whenever the store stopped taking writes.

**Tests.** The script.

**Cost.** Such a job is told of no save until the store is back, as the manual already said.

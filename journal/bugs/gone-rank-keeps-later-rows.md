# The output of a rank that has gone is not cut back

Script: `test/e2e/outputs/gone-rank-keeps-later-rows.sh`. A model saw it by reading, and another wrote the script.

**How it shows.** A job saves step 10, crashes at step 12 and resumes on fewer ranks. The files of the ranks that have gone still have steps 11 and 12. Nothing is lost.

**Cause.** Each output is cut by a rank that names it, and no rank names these.

**A first idea.** Rank 0 could name every saved output during such a restore, and drop them afterwards. But it would then copy all of them in turn, and could finish one that its
own rank names in a later step of the restore. A relative name may also be of another directory.

**Closed.** [Each saved output has a guardian](../outputs-second-look.md#ranks-that-have-gone), which learns from the file system whether any rank has named it.

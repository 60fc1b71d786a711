# A rehearsal took a file from before a checkpoint for a later one

Scripts: `test/e2e/rehearse/rehearse-late-by-rounding.sh` and `rehearse-late-by-another-rank.sh`. A model found it, as a tester. It came with [the fix for a lost mean](rehearse-excuses-lost-mean.md).

**How it showed.** A right model closed a named file just before its checkpoint call. Three rehearsals of eight said `NOTHING PROVEN`. So did a job whose rank 0 was still writing when rank 1 made its call.

**Cause.** The file's time was compared with the checkpoint's record. That has whole milliseconds, comes from the leader's clock, and is the time of the first rank's call.

**Fix.** Each rank touches a file at its call, so the checkpoint is dated by its last rank and by the file system's own clock. No crash can lose an earlier file, since the checkpoint did not yet exist. To round the record's time up would have left the second case.

**Test.** The scripts. The second failed before the fix, and the first did so by chance.

**Cost.** Each checkpoint call of a run that is to be killed takes 20 to 40 ms longer, so that a later file has a later time.

# A run restored a withheld save, and what that had passed over came back

Script: `restored-save-passes-nothing-over`. The simulation found it, at seed 2742 of 3,000. 0.3.0 has it too.

**How it showed.** The job fell back past step 20 and took step 11 while the store was down. It crashed, and the next run restored step 11.
The next allocation had only the holders of step 20, and restored that.

**Cause.** The report of such a save [waits for the store](passed-over-returns.md), but [a restore of it did not](restore-waits-behind-withheld-save.md). A restore tells the job of the checkpoint just as a report does.

**Why only a wait can mend it.** The later allocation sees the same store and disks as if the job had never taken step 11, in which case it must restore step 20.
So no run may be given step 11 before the store has the gap.

**An attempt that failed.** A build that restored step 10 in its place passed the seed. But the job lost all its work since the outage began, and in the script
its restore failed, since only the store had step 10.

**Fix.** A restore of a checkpoint waits until the store log has the gaps before it, if the nodes cannot vouch for them. Other restores go on.

**Tests.** The script, the seed, and `TestARestoreOfAWithheldSaveWaitsUntilTheStoreLogHasItsGap`. `TestARestoreDoesNotWaitForTheStoreBehindASaveThatDoes` demanded the restore of
the withheld save, and now demands that of the checkpoint before, once the save is lost.

**Cost.** A job that crashes while its saves wait for the store resumes only once the store is back.

# A save that nobody heard of deleted the copies of a saved checkpoint

Script: `unheard-save-deletes-saved`. A model that tested the core under load and faults found it.

**How it showed.** An allocation had the only copies of one bundle of step 20, and no record of that checkpoint. It resumed from step 10, and took step 11 while the store was down, so step 11 was withheld.
It deleted those copies all the same, and a later allocation on all of the old nodes could not restore step 20.

**Cause.** [Copies in doubt](../silence-and-room.md) stay until the epoch has saved, since that save passes their checkpoint over. The leader took that to have happened when it logged the save, and not when the store had its gap.
It gave up an earlier epoch's half-drained directory sooner still, at the commit.

**Fix.** Both wait until a save of this epoch is no longer withheld.

**Tests.** The script, and `TestASaveThatIsWithheldGivesUpNothingOfAnEarlierAllocation`.
On a busy machine the script failed in 4 of 24 runs, and those were the runs in which the two old nodes had a copy of every bundle of step 11. That step is then the newest whole checkpoint,
so the restore is right to take it. The script now counts that as a set-up that has failed.

**Cost.** The copies keep their room for as long as the store is down. A commit that only the store can save was [mended later](unsaved-call-deletes-half-drained.md).

# A save that nobody had heard of displaced a durable checkpoint

Scripts: `unsaved-commit-beats-durable` and `unsaved-notice-voids-durable`. A model that tested the core under load and faults found them. Both are regressions from [withholding the save after a fall back](passed-over-returns.md).

**How it showed.** The job fell back past step 20 and took step 11 while the store was down, so that was never reported. The next allocation restored step 20, and made it durable. When the old nodes returned,
step 11 was restored, or, if only word of it was left, step 20 was passed over and every restore failed.

**Cause.** The save was withheld, but the nodes were still given its gap, and a later epoch believed that gap, and the record's, at any time.

**Fix.** Nodes are not given a gap that waits for the store. A record is passed over itself if it has a gap that the store log lacks, and that covers the newest durable checkpoint, or the one that the latest run has restored.
The records of earlier releases are exempt, since those reported such saves.

**Tests.** The scripts, `TestASaveThatNobodyHeardOfDoesNotDisplaceWhatARunHasRestoredSince`, `TestASaveThatNobodyHeardOfDoesNotDisplaceWhatHasBecomeDurableSince` and `TestASaveThatNobodyHeardOfAndThatIsGonePassesNothingOver`.
The last replaces a test from the time when such a save was reported, which demanded that its gap outlive it. `TestNodesKeepNoticesUnderTheirEpoch` now has the nodes keep a pin.
The simulation checks that no client had heard of a checkpoint that is passed over in this way.

**Cost.** None.

# A checkpoint that was rightly deleted was listed as lost for a moment

The fault suite found it, with `kedge chaos run --seed 7 hand-over-reshard`, in 4 of 15 runs.

**How it showed.** The job changed allocation three times within one drain, and the last allocation had nodes of earlier ones, with their disks. Its first list had a checkpoint as lost that `--keep` had let go. The next list did not.

**Cause.** The returning nodes brought that checkpoint's record and only some of its bundles. The store log could not say that it had been deleted, since an older one was still being drained. A new epoch counts a checkpoint among the last saved only once its record is in enough domains again, so retention kept the remnant for a moment.

**Fix.** The list leaves out an earlier epoch's checkpoint that is not whole, if nothing but `--keep` could want it and that many newer ones are whole. `Catalog.Relic` is as it was, so a hand-over waits for the same checkpoints.

**Test.** `TestACheckpointThatWasDeletedDuringADrainIsNeverListedAsLost`. The scenario failed in 2 of 16 runs before the fix, and in none of 16 with it.

**Cost.** None.

# A summary with a flaw made leader after leader panic

Script: `summary-crashes-leader`. A model found it.

**How it showed.** The patrol found an old checkpoint's manifest missing during a last drain. The next status made the leader panic with `index out of range`, and so did each successor, since the flaw is in the replicated catalog. Diskless leaders took their copies along.

**Cause.** The price of shrinking took the first bundle of every checkpoint that was not secure. A summary lists none.

**Fix.** Keepers leave summaries out, since there is nothing of them to gather until they are expanded. `Record` has methods for its first and its largest bundle, which answer for a summary and for an unread record too, and a test of the tree allows no constant index into `Bundles`.

A type of its own for summaries was not built. `Checkpoint.Record` is one message in the catalog, its snapshots and its entries, and is read in hundreds of places. Every other index is a position that came from the same record's bundles or from a task on it, and a task keeps the record that it began with.

**Test.** The script, `TestAStatusDuringTheLastDrainBearsASummaryWithAFlaw` and `TestNothingTakesARecordToHaveAFirstBundle`.

**Cost.** None.

# With a run ID that an earlier allocation used, the last checkpoint before a blow-up gets no pin and is deleted

Script: `test/privileged/copies/same-run-id-misleads-nan-pin.sh`.

A model found it. The class is LOSS, and the trigger is unusual: a batch script sets the same `KEDGE_RUN` in each allocation. The manual asks for a new ID at each launch, but Kedge refuses a repeat only within one epoch.
Kedge promises to pin the checkpoint before new NaNs, and that pins survive.
The NaNs come at step 5100. Kedge calls the first allocation's pin of step 100 "the last before" them, and deletes the clean step 5000.
The cause is that `CompareFloats` in internal/control/catalog/blowups.go takes any pin with the same run ID and call number for the same data.

**Fix.** `catalog.SameData` goes by the bundles' random IDs too. To refuse the repeated ID was weighed, but would stop batch scripts that work today.

**Elsewhere.** The same comparison decided whether an earlier pin makes up for a missed one, and whether the store has a copy. By the second, a node could drop the copy of an open call. Both now go by the bundles.

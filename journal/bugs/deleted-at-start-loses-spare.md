# A start-up routine that deleted the output cost its spare too

A model found it in 0.5.0, on the real programs.

**How it showed.** A start-up routine deletes the old file by name. The resumed job has only its new rows, and Kedge deletes the spare that had the others. No message.

**Cause.** A restore took a missing file for one that the user had moved away. It began the output empty, and deleted the spare.

**Fix.** A restore tries every version, the spares too, and fails if none has the mark. Only `NAME.kedge-anew` begins an output anew. See [rule 2](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/deleted-at-start-loses-spare.sh` failed before the fix.

**Cost.** A user who moves an output away must make that file.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.

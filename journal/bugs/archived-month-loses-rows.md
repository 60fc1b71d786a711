# A month that the model had archived came back empty

A model found it in 0.5.0, on the real programs.

**How it showed.** A model withdraws a finished month and moves it to an archive. After one kill, the restore begins that month empty, and the model moves 2 rows over the archive's 10. Status 0; no file has the saved rows.

**Cause.** A restore took a missing file for one that the user had moved away. It began the output empty, and deleted the spare.

**Fix.** A restore tries every version, the spares too, and fails if none has the mark. Only `NAME.kedge-anew` begins an output anew. See [rule 2](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/archived-month-loses-rows.sh` failed before the fix.

**Cost.** A user who moves an output away must make that file.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.

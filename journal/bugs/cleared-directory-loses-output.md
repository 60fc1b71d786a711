# A job went on after its script had deleted the saved rows

A model found it in 0.5.0, on the real programs.

**How it showed.** A start-up does `rm -rf out; mkdir out`. After one kill the output begins at step 11, with status 0 and no message.

**Cause.** A restore took a missing file for one that the user had moved away. It began the output empty, and deleted the spare.

**Fix.** A restore tries every version, the spares too, and fails if none has the mark. Only `NAME.kedge-anew` begins an output anew. Both copies lay in the deleted directory, so here the job fails, and names the file. Kedge cannot bring those rows back. See [rule 2](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/cleared-directory-loses-output.sh` failed before the fix.

**Cost.** A user who moves an output away must make that file.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.

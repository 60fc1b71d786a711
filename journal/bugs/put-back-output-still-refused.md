# An output that the user had put back was still refused

A model found it in 0.5.0, on the real programs.

**How it showed.** After a move and a rollback, the restore says to put the file back. The user does, and gets the same refusal.

**Cause.** A restore took the spare whenever it differed from the output, and never tried the file that `kedge run` had set aside.

**Fix.** Every version is tried against the mark. The script's set-up now makes `NAME.kedge-anew` when it moves the output away. See [rule 2](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/put-back-output-still-refused.sh` failed before the fix.

**Cost.** A failed try reads that version once.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.

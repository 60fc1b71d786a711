# kedge_close destroyed a file that the user had put at the output's name

A model found it in 0.5.0, on the real programs.

**How it showed.** A file that the user puts at the output's name during a run is destroyed at `kedge_close`, with no cut.

**Cause.** It renamed the run's file over whatever was there.

**Fix.** A plain file there is first kept as a cut, unless the output begins with its bytes. See [rule 3](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/close-overwrites-users-file.sh` failed before the fix.

**Cost.** One look-up at each close.

**Elsewhere.** `kedge_unprotect` and `kedge run` use the same function.

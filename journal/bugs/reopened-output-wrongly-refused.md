# A model that closed its file after kedge_open was refused

A model found it in 0.5.0, on the real programs.

**How it showed.** A model that has `--output` open at `kedge_open`, and then opens it for each row, is refused. The message blames fanotify.

**Cause.** No listener was made for a file that was open at that call.

**Fix.** One is made at the end of the restore, if the rank has yet to show that it writes the file. To listen always would use up the 128 groups that a user has on a node. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/reopened-output-wrongly-refused.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** Nothing else listens for closes.

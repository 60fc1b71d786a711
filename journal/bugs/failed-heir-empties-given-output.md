# A failed heir's model emptied a finished output for good

A model found it in 0.5.0, on the real programs.

**How it showed.** In a hand-over, the new `kedge run` freezes while its model sets up. The old allocation takes the job back, and finishes with 0. The new model then opens its file, and no row is left anywhere.

**Cause.** An output of `--output` had no spare, so the file at its public name was the only copy.

**Fix.** Both kinds of output keep a spare, by the same code. The model can still empty the public name. The rows stay in `NAME.kedge-spare`, and a restore puts them back. See [rule 1](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/failed-heir-empties-given-output.sh` failed before the fix.

**Cost.** One more copy of each such output, in room and at each restore. This is reasoned.

**Elsewhere.** An output that 0.5.0 left has no spare until its first restore, so `kedge run` still sets it aside as a copy.

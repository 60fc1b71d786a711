# A thawed rank emptied a finished output for good

A model found it in 0.5.0, on the real programs.

**How it showed.** A node freezes as the job starts, and the job finishes on a spare with 0. The rank thaws, and empties the finished output. No copy is left.

**Cause.** An output of `--output` had no spare, so the file at its public name was the only copy.

**Fix.** Both kinds of output keep a spare, by the same code. The rank can still empty the public name. The rows stay in `NAME.kedge-spare`, and a restore puts them back. See [rule 1](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/thawed-start-empties-given-output.sh` failed before the fix.

**Cost.** One more copy of each such output, in room and at each restore. This is reasoned.

**Elsewhere.** An output that 0.5.0 left has no spare until its first restore, so `kedge run` still sets it aside as a copy.

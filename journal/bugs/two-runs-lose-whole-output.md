# Two overlapping runs left no row in any file

A model found it in 0.5.0, on the real programs.

**How it showed.** Two `kedge run`s of one job overlap on standing agents. Both exit with 0, the output is empty, and no file has any row.

**Cause.** An output of `--output` had no spare, so the file at its public name was the only copy. The first `kedge run` put it in place under the second launch, which emptied it.

**Fix.** Both kinds of output keep a spare, by the same code. The restore finds the rows there. See [rule 1](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/two-runs-lose-whole-output.sh` failed before the fix.

**Cost.** One more copy of each such output, in room and at each restore. This is reasoned.

**Elsewhere.** An output that 0.5.0 left has no spare until its first restore, so `kedge run` still sets it aside as a copy.

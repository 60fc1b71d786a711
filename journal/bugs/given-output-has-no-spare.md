# One start by hand destroyed the saved rows of --output

A model found it in 0.5.0, on the real programs.

**How it showed.** One start of the model by hand between two allocations, which ends at once, destroys all saved rows of `--output`. The checkpoint is then refused. The manual says that each output is stored twice.

**Cause.** An output of `--output` had no spare, so the file at its public name was the only copy.

**Fix.** Both kinds of output keep a spare, by the same code. See [rule 1](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/given-output-has-no-spare.sh` failed before the fix.

**Cost.** One more copy of each such output, in room and at each restore. This is reasoned.

**Elsewhere.** An output that 0.5.0 left has no spare until its first restore, so `kedge run` still sets it aside as a copy.

# A remembered name led a model to the only copy

A model found it in 0.5.0, on the real programs.

**How it showed.** A job with `--output` gave up, and left the name as a link. A node that remembers the name (MooseFS, 60 s) empties the only copy at the next start.

**Cause.** An output of `--output` had no spare, so the file at its public name was the only copy.

**Fix.** Both kinds of output keep a spare, by the same code. A restore also refuses a rank that has an earlier file open, and the next launch looks the name up anew. See [rule 1](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/output-emptied-by-cached-name.sh` failed before the fix.

**Cost.** One more copy of each such output, in room and at each restore. This is reasoned. Such a node costs one launch.

**Elsewhere.** An output that 0.5.0 left has no spare until its first restore, so `kedge run` still sets it aside as a copy.

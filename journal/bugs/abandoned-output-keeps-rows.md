# An output that no checkpoint had kept the rows of lost work

A model found it in 0.5.0, on the real programs.

**How it showed.** A job grows to three ranks, dies before it saves, and ends on two at step 10. The third file keeps steps 11 to 13.

**Cause.** A restore cut only the outputs that its checkpoint names.

**Fix.** An output's stamp has a checkpoint that was saved before it began. `kedge run` empties into a cut each one that the launch has not named, if that has restored the same checkpoint or an older one. See [rule 6](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/abandoned-output-keeps-rows.sh` failed before the fix.

**Cost.** One look at each output that is still aside.

**Elsewhere.** Without `kedge run`, or without attributes, such rows stay.

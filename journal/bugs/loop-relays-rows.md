# Lines that waited in a filter after kedge run were lost

A model found it in 0.5.0, on the real programs.

**How it showed.** Lines that wait in a filter after `kedge run` are lost at a kill. Status 0.

**Cause.** Only pipes between a rank and `kedge run` were refused.

**Fix.** With `--output`, `kedge run` refuses to launch if a pipe leads what it prints to a process that has rank 0's output open, or through a filter that holds lines back into a shell or interpreter. To refuse every loop [stopped harmless scripts](piped-run-refused.md). See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/loop-relays-rows.sh` failed before the fix. `plain-filter-is-allowed.sh` tries both sides of the rule.

**Cost.** `kedge run --output ... | grep x | awk` is refused though it may be harmless, since Kedge cannot tell what a program of that kind will open.

**Elsewhere.** A lone loop or `awk` that writes the output, against the manual, is noticed only once it has written, and only on rank 0's node. A filter on another machine, as after ssh, cannot be seen. Until it writes, such a loop is the same as one that only prints, and its lines are in no file that Kedge could keep.

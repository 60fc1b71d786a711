# Lines that waited in a filter after kedge run were lost

A model found it in 0.5.0, on the real programs.

**How it showed.** Lines that wait in a filter after `kedge run` are lost at a kill. Status 0.

**Cause.** Only pipes between a rank and `kedge run` were refused.

**Fix.** With `--output`, `kedge run` refuses to launch if a pipe leads what it prints to the input of any process but `tee`, `cat` or one that started it. To refuse every pipe would stop it under sshd or a test harness. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/loop-relays-rows.sh` failed before the fix.

**Cost.** `kedge run --output ... | grep` must become a redirection or a `tee`.

**Elsewhere.** A filter on another machine, as after ssh, cannot be seen.

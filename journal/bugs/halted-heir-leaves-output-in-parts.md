# A halt in a hand-over left the output in parts

A model found it in 0.5.0, on the real programs.

**How it showed.** A job is halted in a hand-over, before the heir has launched it. Both exit with 75, and the file has only the last launch's rows. The rest is hidden.

**Cause.** The old `kedge run` left the output to its heir, and the heir moved outputs only after a launch.

**Fix.** A run that has the job puts them in place, even with no launch. See [rule 3](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/halted-heir-leaves-output-in-parts.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** A job that gives up before a launch has taken the output over leaves a link to the whole file in the same way.

# failed-heir-empties-given-output

Script: `test/privileged/outputs/failed-heir-empties-given-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** In a hand-over, the new `kedge run` freezes while its model sets up. The old allocation takes the job back, and finishes with 0. The new model then opens its file, and no row is left anywhere.

**Cause,** by the finder's reading. takeover.c:291; the heir's ranks outlive its claim.

**Fix.** None has been tried yet, and the script is expected to fail.

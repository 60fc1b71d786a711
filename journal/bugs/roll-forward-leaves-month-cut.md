# roll-forward-leaves-month-cut

Script: `test/privileged/outputs/roll-forward-leaves-month-cut.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a rollback into the first month and forward again, that month lacks steps 7 to 10 for good. Status 0; they are in a cut.

**Cause,** by the finder's reading. A checkpoint has no mark for a withdrawn output (withdraw_output in output.c).

**Fix.** None has been tried yet, and the script is expected to fail.

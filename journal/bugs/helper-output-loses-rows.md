# Rows that waited in a helper were lost

Script: `test/privileged/outputs/helper-output-loses-rows.sh`. A model found it, in an unreleased fix.

**How it showed.** A rank fed a pipe, whose last process made the output at its first row. After a kill the first four rows were gone, with status 0.

**Cause and fix.** The fix for [a late first row](late-first-row-refused.md) accepted checkpoints while the file was missing. It is taken out, so that job is refused again.

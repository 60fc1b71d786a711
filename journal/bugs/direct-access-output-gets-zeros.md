# Records that were written by number came after a gap

A model found it in 0.5.0, on the real programs.

**How it showed.** A Fortran model adds record N at step N to `--output`. After one kill, ten records of zeros lie between 10 and 11. Status 0.

**Cause.** The new launch's file is empty, so record 11 lay after ten of zeros. The feed took those for new rows.

**Fix.** A feed refuses a file that has zeros wherever the saved rows would lie, and points to `kedge_output_path`. It also needs [another sign](zero-rows-taken-for-gap.md). To take the zeros for the saved rows would be a guess. Saved rows that are themselves all zeros cannot be told from a gap, and pass. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/direct-access-output-gets-zeros.sh` failed before the fix.

**Cost.** The refusal comes at the first resume, since a first run looks like one that appends.

**Elsewhere.** The last join makes the same check, which also serves `fseek` and `pwrite`.

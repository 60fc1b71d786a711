# A drop succeeded while the output was still a link

A model found it in 0.5.0, on the real programs.

**How it showed.** In a stall of the file system, `drop` succeeds without the rename. The model archives a link that then leads nowhere. Status 0.

**Cause.** `kedge_unprotect` gave `KEDGE_OK` if the clerk was stuck for `max_stall`.

**Fix.** It waits for the required timeout, and then fails. The output is withdrawn either way, so the job can save without it. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/dropped-output-still-a-link.sh` failed before the fix.

**Cost.** A withdrawal on a file system that hangs takes that long.

**Elsewhere.** `kedge_close` gave `KEDGE_OK` in the same case, and now has a second thread put the outputs in place, or gives `KEDGE_ESYSTEM`. To wait for the stuck clerk was tried first, and `close-after-two-skips.sh` caught that.

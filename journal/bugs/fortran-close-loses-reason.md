# Fortran lost the reason for a failed close

Script: `test/privileged/bindings/fortran-close-loses-reason.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `kedge_close` gives `KEDGE_SKIPPED`, `kedge_error` says "kedge_open was not called, or ran out of memory".

**Cause.** client/fortran/kedge.F90:117.

**Fix.** The core keeps each thread's last such message, for `kedge_error(NULL)`, which is what Fortran asks after a close.

**Test.** The script, which failed before the fix.

**Cost.** None.

# fortran-close-loses-reason

Script: `test/privileged/bindings/fortran-close-loses-reason.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `kedge_close` gives `KEDGE_SKIPPED`, `kedge_error` says "kedge_open was not called, or ran out of memory".

**Cause,** by the finder's reading. client/fortran/kedge.F90:117.

**Fix.** None has been tried yet, and the script is expected to fail.

# barred-page-segv

Script: `test/privileged/bindings/barred-page-segv.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A region gets a guard page after its first checkpoint. The next call dies of SIGSEGV.

**Cause,** by the finder's reading. Permissions are checked only if a region is new or has moved (client/c/regions/regions.c:42).

**Fix.** None has been tried yet, and the script is expected to fail.

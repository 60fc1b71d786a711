# A guard page that came after the first checkpoint killed the rank

Script: `test/privileged/bindings/barred-page-segv.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A region gets a guard page after its first checkpoint. The next call dies of SIGSEGV.

**Cause.** Permissions are checked only if a region is new or has moved (client/c/regions/regions.c:42).

**Fix.** Permissions are checked at every call that has a protected region.

**Test.** The script, which failed before the fix.

**Cost.** Each such call reads `/proc/self/maps`, which took 0.24 ms for the 543 mappings of a Python rank with MPI.

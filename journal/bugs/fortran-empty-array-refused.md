# fortran-empty-array-refused

Script: `test/privileged/bindings/fortran-empty-array-refused.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An empty array or section such as `x(2:0)` or `a(1:-1)` fails the save as "an assumed-size array". gfortran 16 does the same.

**Cause,** by the finder's reading. gfortran leaves the extent at -1: client/fortran/descriptor.c:59.

**Fix.** None has been tried yet, and the script is expected to fail.

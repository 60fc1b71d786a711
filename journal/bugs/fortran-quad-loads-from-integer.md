# fortran-quad-loads-from-integer

Script: `test/privileged/bindings/fortran-quad-loads-from-integer.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An `integer(16)` loads into a `real(16)` with no error.

**Cause,** by the finder's reading. Both are V16, and `floats=` is not compared: client/c/regions/array.c:174.

**Fix.** None has been tried yet, and the script is expected to fail.

# Under gfortran 12, an array that `pack` or `reshape` has allocated can no longer be saved

Script: `test/privileged/bindings/fortran-assigned-array-refused.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain: a local allocatable array gets its memory from an assignment such as `wet = pack(depth, depth > 0)` or `grid = reshape(...)`, and is named as a field. It also happens in a main program at `-O2`.

**Promise:** fortran.md says that a field is a variable of any intrinsic type, rank and stride.

**How it shows:** Every save fails with "looks like a pointer to a component", and the job ends with 70. It depends on what lay on the stack, so the same program may work in one build and fail in the next.

**Cause:** gfortran leaves the span of such an array unset. For a dummy of any rank, version 12 made a new descriptor with the right span. For the new dummies of assumed shape in client/fortran/ranks.inc, it passes the array's own descriptor, so `kedge_check_span_` reads a leftover. gfortran-misplaces-sections.md knew of this only for version 16.

**Regression:** Yes, from a4099b0c. Release 0.5.0 passes.

**Fix.** `kedge_field` has its dummy of any rank again, which reopens [fortran-empty-array-refused](fortran-empty-array-refused.md).

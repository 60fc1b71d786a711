# fortran-empty-array-refused

Script: `test/privileged/bindings/fortran-empty-array-refused.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An empty array or section such as `x(2:0)` or `a(1:-1)` fails the save as "an assumed-size array". gfortran 16 does the same.

**Cause.** For a dummy of any rank, gfortran marks an assumed size by an extent of -1, and also leaves that extent in `x(2:0)`. In 12.2's dump of the caller, the two descriptors are equal in every field but the address.

**Fix.** Under gfortran, `kedge_field` has a procedure for each rank, with an assumed shape. An assumed-size array does not compile for those, so -1 means empty.
They are written in C, which mends the extent and passes the descriptor on to the old procedure, since Fortran would drop [the span](gfortran-misplaces-sections.md). `TestAnEmptyFortranArrayIsNoAssumedSize` has more forms.

**Not chosen.** To take -1 for empty would save nothing of an assumed-size array, with no error. To take it so only for a field that once had a size would be a guess, and would still refuse a rank that starts empty.

**Cost.** Fortran allows no generic name to have both kinds of procedure. So a program that passes on its own dummy of any rank must now call `kedge_field_any_rank`, which is the old interface, and still refuses an extent of -1.
Programs that are linked already keep the old procedures.

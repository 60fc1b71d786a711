# Two of gfortran's intrinsic types could not be fields

Script: `test/e2e/fortran/fortran-wide-kinds-lack-field.sh`. A model found it in 0.5.0 by reading. Its trigger is plain use.

**How it showed.** `kedge_field` of a `character(kind=4)` or a `logical(16)` did not compile, though the manual allows any intrinsic type.

**Cause.** Each type has its own procedure, so that a derived type does not compile, and these two had none.

**Fix.** They have one under gfortran. The text is stored as NumPy's `U`, and the logical as 16 opaque bytes. The script failed before the fix. The kinds that only flang has, such as `real(2)`, were not added, and the manual says so.

**Cost.** None.

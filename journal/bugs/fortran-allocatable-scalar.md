# A derived type's allocatable scalar is saved as an address

Script: fortran-allocatable-scalar. A model that followed up a tester's lead wrote it. Release 0.3.0 has the bug too.

**How it shows.** A program protects a whole type that has `real(8), allocatable :: time`, which the manual forbids. The checkpoint becomes durable without the value, and the restore puts the old process's address there.

**Cause.** The guard of fortran-allocatable.md knows an array by its descriptor. A scalar has none, only an address.

**Why it is open.** A right program has the same bytes: a type with `integer(8) :: plan`, a handle from a library such as FFTW that the program makes anew after each restore.
Both reach Kedge as 16 bytes of no known type, of which eight are the address of a live allocation. These ideas were considered:

| Idea | Why it fails |
|---|---|
| Refuse a word that is the address of a live allocation. | It refuses that handle, and fields that are not set yet, as fortran-unset-record.md and fortran-later-record.md met even with whole descriptors. |
| Refuse at the restore, if the word is such an address both before and in the checkpoint. | The same, and the work is lost by then. |
| Take the argument as `class(*)`, and ask gfortran's table of the type whether it has to be finalized. | That would be sure for allocatable components. But gfortran 12 passes wrong addresses and strides for sections that way (../bindings.md), which would lose right programs' arrays. |

## Two programs that the library cannot tell apart

Both protect a whole `s` whose first component is `integer :: step`.

```fortran
real(8), allocatable :: time    ! wrong: s%time = 3.5
type(c_ptr) :: plan             ! right: s%plan = malloc(8), which holds 3.5, and is made anew after each restore
```

They were linked with a stub in place of `kedge_protect`, and run without address randomisation. At `-O0` and at `-O2`, it got the same address, descriptor and 16 bytes from each,
and those pointed to a block with the same header and contents. Saving that block too would mend the first, and put a dead process's plan into the second.

## An attempt: ask the compiler

`kedge_protect` was modelled as a generic with a `class(*)` specific for scalars, which spares sections the fault above. It copies the record with `allocate (copy, source=record)`, and compares the bytes.
That did tell an allocatable scalar from a handle. It was not landed, for these reasons:

- gfortran rejects that specific beside today's assumed-rank one as ambiguous, so arrays need one specific for each rank.
- A routine that passes on an assumed-rank dummy, such as `real(8), pointer, intent(in) :: field(..)`, then no longer compiles. It follows the manual, and compiles with 0.3.0.
- It sees neither a pointer scalar nor anything in an array of records. So it would stop right programs to refuse a part of those that the manual forbids.

**Closed.** `kedge_field` has no specific procedure for a derived type (../state-by-value.md), so neither of the two programs compiles until it names its components.

# A derived type's allocatable scalar is saved as an address (still open)

Script: leads/fortran-allocatable-scalar. A model that followed up a tester's lead wrote it. Release 0.3.0 has the bug too.

**How it shows.** A program protects a whole type that has `real(8), allocatable :: time`, which the manual forbids. The checkpoint becomes durable without the value, and the restore puts the old process's address there.

**Cause.** The guard of fortran-allocatable.md knows an array by its descriptor. A scalar has none, only an address.

**Why it is open.** A right program has the same bytes: a type with `integer(8) :: plan`, a handle from a library such as FFTW that the program makes anew after each restore.
Both reach Kedge as 16 bytes of no known type, of which eight are the address of a live allocation. These ideas were considered, and none was built:

| Idea | Why it fails |
|---|---|
| Refuse a word that is the address of a live allocation. | It refuses that handle, and fields that are not set yet, as fortran-unset-record.md and fortran-later-record.md met even with whole descriptors. |
| Refuse at the restore, if the word is such an address both before and in the checkpoint. | The same, and the work is lost by then. |
| Take the argument as `class(*)`, and ask gfortran's table of the type whether it has to be finalized. | That would be sure for allocatable components. But gfortran 12 passes wrong addresses and strides for sections that way (../bindings.md), which would lose right programs' arrays. |

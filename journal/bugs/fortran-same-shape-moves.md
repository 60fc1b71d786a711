# An assignment of the same shape moved a protected array (still open)

Script: libraries/fortran-same-shape-moves. A model that tested the clients found it. Release 0.3.0 has the bug too.

**How it shows.** A routine with an allocatable dummy does `u = cshift(flux, -3)`. The checkpoint succeeds, and a restore gives other values than `u` had.

**Cause.** gfortran 12 gives `u` the result's memory, and frees the protected block. The check of fortran-type-assignment.md sees a block that is free, but this one is in use again.
The manual said that only another shape moves an array. It now asks for a protect before each call.

**Why it is open.** A live block of the same size at the same address is all that Kedge can see of an array that has stayed, too. These ideas were considered, and none was built:

| Idea | Why it fails |
|---|---|
| Have an allocatable array reach Kedge with its own descriptor, and follow that. | Fortran cannot tell such an argument from a plain one in a generic call, and a plain dummy gets a temporary descriptor. |
| Search the program's data for the descriptor, and refuse once it points elsewhere. | A pointer has the same descriptor. A right program may protect its arrays through one, and then point it at another. |
| Compare the block's header with the one at the protect. | A block that is used again for the same size has the same header. |
| Replace `free`. | It would be exact, but puts Kedge in the way of every allocator and MPI library that does the same. |

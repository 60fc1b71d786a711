# An assignment of the same shape moved a protected array

Scripts: fortran-same-shape-moves, which a model that tested the clients found, and fortran-move-unseen, which is still open. Release 0.3.0 has both.

**How it showed.** A routine with an allocatable dummy does `u = cshift(flux, -3)`. The checkpoint succeeded, and a restore gave other values than `u` had.

**Cause.** gfortran 12 gives `u` the result's memory, and frees the protected block. The check of fortran-type-assignment.md sees a block that is free, but this one was in use again.
The manual said that only another shape moves an array. It now asks for a protect before each call.

**Fix.** The shared Fortran library has a `free` that tells the core the address, and passes the call on to the next `free`. It allocates nothing and takes no lock.
A region whose start has been freed is refused until it is protected again. That cannot be wrong about memory that has stayed. No right answer can be had, since Kedge never learns where the array went.

**Tests.** The first script and `TestFortranArraysThatHaveMovedAreRefused`, which both failed before. The test's right programs were also run with jemalloc and tcmalloc (preloaded, and linked before and after Kedge),
glibc's `libmemusage` and `libc_malloc_debug`, AddressSanitizer, Valgrind, gold, LTO, no PIE, `-Bsymbolic-functions`, the archives, and 0.3.0's libraries at link time or at run time. All were accepted.

**Cost.** Each `free` in a Fortran program makes one lookup in a hash table, which was lost in the noise of a loop of `malloc` and `free`.
An array that moves away and happens to be back at its address at every checkpoint gave right results with 0.3.0, and is now refused. Kedge cannot tell it from another array that has been given that address.

**What remains.** Only the older check applies in these cases:

- The static library has no `free`. It would clash with a static allocator's, and in a library that hides its symbols it would hand a preloaded allocator's blocks to glibc.
- An allocator that is loaded first, or a C library that is, as when Python loads the model, takes the calls itself.
- A region such as `u(:, :, 2)` does not start at the address that is freed. The size of a block is known only to its allocator.

These other ideas were not built:

| Idea | Why it fails |
|---|---|
| Have an allocatable array reach Kedge with its own descriptor, and follow that. | Fortran cannot tell such an argument from a plain one in a generic call, and a plain dummy gets a temporary descriptor. |
| Search the program's data for the descriptor, and refuse once it points elsewhere. | A pointer has the same descriptor. A right program may protect its arrays through one, and then point it at another. |
| Compare the block's header with the one at the protect. | A block that is used again for the same size has the same header. |

**Closed,** with fortran-move-unseen. Fortran now passes its state by value (../state-by-value.md), and the interception of `free` is gone. Both scripts demand the exact values.

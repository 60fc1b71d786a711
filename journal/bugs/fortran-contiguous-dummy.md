# A section is protected through a contiguous dummy

Script: fortran-contiguous-dummy. A model that tested the clients and connectors found it.

**How it shows.** `u(1:20, 1:20)` is passed to a `contiguous` dummy, which is protected. Nothing is saved or restored, and every call succeeds.

**Cause.** Every compiler must pass a packed copy there.

**What was fixed.** The checks of fortran-assumed-shape.md refuse such a copy on the heap, or in a routine that has returned, and the manual now forbids this dummy.

**What remains.** The script's copy is small and of fixed size, so it lies in the main program's frame, where it looks like any local array. That file lists what was tried, in four attempts, and shows a right and a wrong program that the library cannot tell apart.

**Closed.** Fortran now passes its state by value (../state-by-value.md), so Kedge keeps no address. The script demands the exact values, and no longer accepts a refusal.

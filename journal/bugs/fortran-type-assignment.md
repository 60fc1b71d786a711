# Assigning a derived type moved a protected component

Script: fortran-type-assignment. A model that tested the clients and connectors found it.

**How it showed.** After `now = next`, Kedge saved the freed memory of `now%u`, and the restore gave that back.

**Cause.** Such an assignment allocates the components anew, even at the same shape. Kedge noticed freed memory only if it was unmapped, and the manual did not list this way to move.

**Fix.** A checkpoint asks `malloc` four times for each heap region's size. If it is given the region's own memory, that was free, and the name is refused until it is protected again.
The check is never wrong about live memory. It misses memory that the program has used again, or that came from another thread's arena, so the manual also gives the recipe of protecting before each call.
fortran-same-shape-moves.md adds an exact check, which sees each `free`.

**Test.** The script, which fails on 0.3.0. **Cost.** Up to 256 allocations in the pause; 64 regions take their turn in each call.

**Closed.** Fortran now passes its state by value (../state-by-value.md), so Kedge keeps no address. The script demands the exact values, and no longer accepts a refusal.

# fortran-type-assignment

Script: `libraries/fortran-type-assignment`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 1.
- Promise: P3a, C21.
- For users: after `now = next` on a derived type, Kedge saves the freed memory of its protected component, and the restore returns wrong values without an error.
- How it showed: a program that follows the Fortran section of docs/integrate.md: the component is protected by itself, and never changes shape. The checkpoint was durable, and all 1,000 restored cells were wrong.
- Cause: assigning a derived type reallocates its allocatable components even at the same shape. The manual lists only "assigning another shape, or move_alloc". client/c/regions.c:19 notices freed memory only if it was unmapped.
- Fix: say so in the manual, with the recipe of protecting again just before each checkpoint. I see no exact guard in the library. If only the manual changes, the script cannot pass: turn it into a test of that recipe.

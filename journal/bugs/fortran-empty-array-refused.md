# fortran-empty-array-refused

Script: `test/privileged/bindings/fortran-empty-array-refused.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An empty array or section such as `x(2:0)` or `a(1:-1)` fails the save as "an assumed-size array". gfortran 16 does the same.

**Cause.** For a dummy of any rank, gfortran marks an assumed size by an extent of -1, and also leaves that extent in `x(2:0)`. In 12.2's dump of the caller, the two descriptors are equal in every field but the address. A program then passed `x(2:0)`, and an assumed-size array that begins at `x(2)`, to a C routine that printed its descriptor. All 64 bytes were equal, so no callee can tell the two apart.

**Tried, and taken back.** `kedge_field` got a procedure for each rank, with an assumed shape, for which an assumed-size array does not compile. The script then passed, and so did all known forms of argument, with 12.2 and 16.2.
But for such a dummy 12.2 passes an array's own descriptor, whose span may be unset, so [arrays made by assignment were refused](fortran-assigned-array-refused.md). Nothing tells a leftover span from a pointer's.
It also stopped programs from passing on their own dummies of any rank.

**Not chosen.** To take -1 for empty would save nothing of an assumed-size array, with no error. To take it so only for a field that once had a size would be a guess, and would still refuse a rank that starts empty.

**Fix.** The program says which it is, with `size=size(x(2:n-1))`. `size()` of an assumed-size array does not compile, and a size that differs from the descriptor's is refused.

An optional last argument was the plain way, but it moves gfortran's hidden string lengths, so a program that was linked with 0.6.0's shared library would have passed wrong arguments with no error. Each specific procedure therefore has a twin with a required `size`, made from the same text. The generic can tell them apart because the argument is both last and differently named.

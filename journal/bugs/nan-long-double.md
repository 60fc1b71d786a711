# Long doubles were not checked for NaNs

Script: nan-long-double. A model that tested the client libraries found it.

**How it showed.** An array of `numpy.longdouble` turned to NaN, and the last clean checkpoint was deleted.

**Cause.** The type `f16` has another layout on each processor, so it was left out.

**Fix.** The agent runs on the rank's processor, so it takes x87's layout on amd64, and quadruple precision on arm64, for `f16` and `c32`. Only amd64 was run.

**Tests.** `TestLongDoublesAreCountedHoweverTheShardIsCut`, and the script, which fails on 0.3.0. **Cost.** Such arrays are counted without vector instructions.

**The same for `real(16)`.** Fortran described it as plain 16-byte values, so a blow-up in it pinned nothing. A new name for the type would have made every older checkpoint a mismatch.
So the type stays `V16`, and the description gains the key `floats=binary128`, which a restore does not compare. The case `real(16)` of `TestTheLastCheckpointBeforeABlowUpIsPinned` failed before this.

# Three changed signs passed the check of a region that is the same on every rank

Script: `test/privileged/bindings/same-sum-misses-signs.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A float32 array that is declared the same differs in three signs between two ranks. The checkpoint is saved, and a restore on another number of ranks gives a rank other values than it held, with no error.

**Cause.** A multiplication passes a word's top bit on unchanged, and the shift makes just two bits of it, which the lane's next word cancels, whatever the values are (client/c/base/util.c:34).

**Fix.** These sums now fold the upper half of each 128-bit product into the lower, so that a top bit spreads by carries that depend on the data. XXH3 would have been the library's first dependency. The marks of outputs keep the old sum, since they are stored; it has the same weakness.

**Test.** The script, which failed before the fix.

**Cost.** Still one multiplication for each word. Not measured.

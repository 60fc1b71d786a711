# same-sum-misses-signs

Script: `test/privileged/bindings/same-sum-misses-signs.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A float32 array that is declared the same differs in three signs between two ranks. The checkpoint is saved, and a restore on another number of ranks gives a rank other values than it held, with no error.

**Cause,** by the finder's reading. A multiplication passes a word's top bit on unchanged, and the shift makes just two bits of it, which the lane's next word cancels, whatever the values are (client/c/base/util.c:34).

**Fix.** None has been tried yet, and the script is expected to fail.

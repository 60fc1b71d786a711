# Copy-on-write used up a program's mappings

Script: `test/privileged/bindings/cow-exhausts-mappings.sh`. A model found it in 0.5.0 by reading. Its trigger is unusual: thousands of large regions with gaps between them, in one mapping.

**How it showed.** After a checkpoint call, the program's own `mmap` failed.

**Cause.** Each guard splits a mapping twice, and nothing limited their number. A first try did not show it, since the guards of adjacent regions merge. By the code, it also takes a number that only just fits, as a refused guard ends them all.

**Fix.** A snapshot guards at most 8,192 regions, and copies the rest in the call. So Kedge takes at most a quarter of the usual limit. The script failed before the fix.

**Cost.** The further regions lengthen the pause by their copy, which promise 6 allows.

# A header comes twice once Kedge has made NAME.kedge-bare

Script: `test/e2e/outputs/bare-file-repeats-header.sh`. A model found it, as a tester.

**How it shows.** A model notes whether its table exists, opens it from the start, and writes a header if it did not. Kedge sees the rewrite, makes `NAME.kedge-bare`, and says so. Each launch then finds no file, and adds a header, with status 0. It is the same with gfortran, C++ and Python. Release 0.6.0 was right with gfortran and Python, and was not tried with C++.

**Cause.** Without [the seed](../seeding-a-launchs-file.md#what-it-gives-up), the program sees no earlier rows.

**Why it stayed open.** To ask at every rewrite would stop each model that opens its file with `"w"` after its restore, and those are right today. To compare the new first line with the output's is the guess that the seed replaced, and fails for equal rows. Without Kedge, this model would lose its rows at each restart, so it should be rare.

**An attempt that was not kept.** Kedge refused at the first rewrite, kept the saved rows, and printed both ways on: to append, or to make `NAME.kedge-bare`. The script then passed. But each right model that opens its file with `"w"` after its restore needed a person at its first resume, and eight other scripts had to allow that stop. One run was also refused again after the `touch`, probably because a killed launch had left the probe of `kdg_look_surely` at that name. That was not reproduced.

**The fix.** A model that has dropped all the saved rows without reading them cannot have copied any. So its whole file is added, the seed stays, and no second launch is needed. `test/e2e/outputs/rewritten-table-has-one-header.sh` has a header that depends on the size, beside a table whose rows are copied in another format.

**What remains.** Where a read cannot be ruled out, the file [becomes bare as before](read-table-repeats-header.md). See [observing instead of guessing](../observing-users-files.md).

# Guard pages give a copy-on-write checkpoint zeros

Script: `test/privileged/bindings/cow-misses-guard-pages.sh`. A model found it, as a tester.

**How it shows.** Before the copy has finished, a part of a region gets `MADV_GUARD_INSTALL` and then `MADV_GUARD_REMOVE`, as from a pool that guards free memory. The checkpoint is saved, and a restore gives zeros there, with no error.

**Cause.** Kedge relied on the userfaultfd's event for each discard. That call, of Linux 6.13, drops pages and their write protection, and sends none.

**Fix.** Before it lifts the protection of what has been copied, Kedge reads in `/proc/self/pagemap` that every page still has it. Otherwise the checkpoint is skipped, as after any other discard. A process that cannot read that file makes plain copies.

**Cost.** Eight bytes are read for each page, once a checkpoint, by the thread that lifts it, which is mostly the library's own. Timed alone, that read takes 2 to 3 ms for 2 GiB of huge pages, and 20 ms for small ones. Copy-on-write already needs Linux 6.4 and private anonymous memory, where untouched pages have the bit too; `cow-takes-every-kind-of-page.sh` checks that, though on a machine with no swap. If the file cannot be read once a copy has begun, that checkpoint is skipped, and the rank makes plain copies from then on.

Block by block, as the library calls it when a program overtakes the copy, the check took 0.43 to 0.48 ms for 256 MiB of huge pages, and 1.7 to 3.6 ms for small ones. Lifting their protection took 0.13 and 3.1 ms.
None of it is in the pause. In three turns of `BenchmarkCheckpoint` with and without the check, on a busy machine, a checkpoint cost 4 to 14 ms against 4 to 12 with huge pages, and 16 to 49 against 30 to 45 with small ones.

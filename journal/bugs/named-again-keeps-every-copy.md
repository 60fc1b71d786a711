# Each naming of a finished output leaves a whole copy of it, so its room grows with the square of its length

Script: `test/privileged/outputs/named-again-keeps-every-copy.sh`.

**Found by** a model, as a tester.

**Class:** PROMISE. The trigger is plain use on a shared file system.

**Promise:** docs/reference/outputs.md says that each output is stored twice, and that copies pile up in `NAME.kedge-old` only at restores without `kedge run`. It allows a finished output to be named again.

**How it shows:** Under `kedge run`, on FUSE, a model names its output, adds 100 KB, drops it, and saves, 40 times. The output has 4 MB. It takes 79 MiB, in 39 copies that stay after the job has ended. At one checkpoint in 5 minutes, a 76-day job would leave 21,888 copies.

**Cause:** Naming a finished output again takes it over like any other file. `kdg_keep_former` in client/c/outputs/former.c links the old file into `NAME.kedge-old`, and `free_shared_start` frees nothing on a file system that is not local. `kedge run` releases those links only at its end, and only for outputs that are still on its roll, which a finished one has left.

**Release 0.5.0:** It leaves as many copies.

**Fix.** No former file is kept of one that this run has finished, and that nobody has changed.

**Test.** The script, which failed before the fix.

**Cost.** A script that opens the file between a drop and the next naming, against the manual, and first writes to it afterwards, loses that line.

**Elsewhere.** Each naming still copies the whole file twice, so a large output should stay named.

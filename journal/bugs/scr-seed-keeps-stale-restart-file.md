# An SCR restart reads files of an earlier step, which the routed directory has inherited

Script: `test/privileged/scr/scr-seed-keeps-stale-restart-file.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use, with no fault. It follows from a change that the changelog announces, and the real library would do the same with its bypass on.

**Promise:** Promise 3 says that a restore never mixes versions. The manual of 0.5.0 said, as this one still does, that a routed directory is replaced as a whole.

**How it shows:** A dataset is both a checkpoint and an output, and routes `restart/`. The model writes a file for each iceberg, three at step 1 and one at step 2. At a restart it reads all that it finds. It gets the file of step 2 and two of step 1, with no message.

**Cause:** `seed` in client/scr/seed.c begins the directory as a copy of the last one, and files that were only seeded count as part of the new checkpoint.

**Release 0.5.0:** It gives only the file of step 2.

**Suggested fix:** Say once in the log of the job when a checkpoint keeps files that it did not write. Warn in the changelog that a program which reads a whole directory must now clear it, since the note there speaks only of size.

**Fix.** None has been tried yet, and the script is expected to fail.

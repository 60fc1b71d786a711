# A kedge files job cannot start again if its first round copied in a read-only directory

Script: `test/privileged/files/files-read-only-first-round-strands-job.sh`.

**Found by** a model, as a tester.

**Class:** CRASH. The trigger is an ordinary fault: the script is killed before its first save.

**Promise:** `kedge files restore` says that with no checkpoint it succeeds, and leaves the directory as the job first found it. The manual says to copy input in from the script.

**How it shows:** The script copies a mesh in with `cp -r` from read-only inputs, and is killed. Each later restore fails with "rename restart/mesh ...: permission denied", and the job gives up with 70.

**Cause:** `moveOut` in internal/ops/archive/start.go renames a directory into another parent, which needs the right to write to that directory. The same fault has been mended for `--delete` and for watched sets.

**Release 0.5.0:** It has this bug too.

**Fix.** `moveOut` opens the directories for the rename, with the watcher's function, which is now `vfs.Unlocked`.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** `--delete` and watched sets were mended before.

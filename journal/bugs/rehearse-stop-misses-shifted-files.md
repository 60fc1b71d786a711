# A rehearsal missed the files that its own stop had renumbered

Script: `test/e2e/rehearse/rehearse-stop-misses-shifted-files.sh`. A model found it, as a tester. It came with [the rehearsed stop](rehearse-never-stops.md).

**How it showed.** A right SCR job named its checkpoints' files with `--compare`. The stop moved them to steps 22, 32 and so on, and the verdict was `BAD RESTART`, since `ckpt.20.0` was missing.

**Cause.** After a shift the extra files were excused, but not the missing ones that they stand for.

**Fix.** After a shift, a missing file is excused if the stopped run has an extra one whose name differs only in its numbers. Any other missing file still counts.

**Test.** The script, which failed before the fix.

**Cost.** A file of such a series that is truly lost at a stop is excused too. Named files that are numbered by a count of checkpoints keep their names and differ, so they are still refused.

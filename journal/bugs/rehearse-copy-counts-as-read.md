# A backup passed for a restart in a rehearsal

Script: `test/privileged/rehearse/rehearse-copy-counts-as-read.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** EXACT for a program with one dated, fixed name that always starts over, since its script makes a backup of the file.

**Cause.** internal/launch/rehearse/digest.go:158: any read counts.

**Fix.** With a fixed name, a read is no longer enough. The watcher counts the renames, and a program that starts over writes as many too many as it was given. So either a later set must equal the unbroken run's of the same count, or the surplus must be at most half of that. The slack is for sets that are written by the clock. The second resume must now give the same evidence as the first, of every kind.

**Test.** The script, which failed before the fix.

**Cost.** A job whose sets are ignored gets 22 with `--checkpoints`. So does one that writes by the clock, if its resumed run is slower by three sets or more, or by fewer in a job of under nine.

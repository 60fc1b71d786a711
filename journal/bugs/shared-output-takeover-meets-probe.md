# If one rank names a shared output again while another takes it over, the job can never go on

Script: `test/privileged/outputs/shared-output-takeover-meets-probe.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain, and is a race: several ranks name one finished output again. The script widens it with a slow `rename` and `rmdir`. The same two errors came once in about 70 jobs that were killed at random, with no delay.

**Promise:** outputs.md lets several ranks name one output, with barriers around checkpoints and restores, and lets a finished one be named again.

**How it shows:** The takeover fails with "Is a directory". From then on, each launch waits 10 s and fails with "cannot take over the output ...: Directory not empty". The job ends with 70. No row is lost.

**Cause:** `kdg_resume_berth` tests the aside name with `kdg_look_surely`, which makes a directory there for a moment. The keeper's `remove_neighbour` renames that to `RUN.ranks/aside`, and cannot `unlink` it. Nor can `kdg_disarm_run` in any later run.

**Regression:** Release 0.5.0 passes this script.

**Fix.** The keeper, and any later run, remove such a directory too. By rename(2), a user other than root cannot move it, so it is then removed in place. The script runs only as root. **Cost.** None.

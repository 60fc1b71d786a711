# Status 0, though the job's last checkpoint never reached the store

Script: `test/privileged/launch/undrained-end-called-finished.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG, and leads to a loss. The trigger is an ordinary fault: an allocation ends during the last drain, and the job is run again on other nodes by a script that skips a model which is done.

**Promise.** Promise 13 says that `kedge run` exits with 0 only if the job's last checkpoint and every pin are durable.

**How it shows.** The model ends with step 20 saved, and `kedge run` is ended while it drains that. The next run, on other nodes, says "the job finished. Checkpoint 1000000001 (step 10) is durable", and exits with 0. Nothing mentions step 20, so nobody rescues it from the old disks, and an export gives step 10 as the result.

**Cause.** The last notice has `Closed`, so internal/launch/runner.go does not take the job for unfinished. `Result.shortfall` compares the durable checkpoint only with this launch's own last call, and there is none. The notice does have the ID of step 20.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Record the last checkpoint together with `Closed`, and use it as `Result.last` for a launch that neither restored nor saved.

**Fix.** The notice carries the newest checkpoint of the last run, through every launch that has no run. Such a launch gets 0 only if that checkpoint is durable. This script has no `-e`, so [another rule](stopped-script-called-finished.md) now stops it first. `test/privileged/launch/undrained-end-of-strict-script.sh` gets as far as this one.

**Test.** The script, which failed before the fix.

**Cost.** None.

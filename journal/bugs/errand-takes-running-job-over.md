# `kedge list` under `kedge run` takes a running job over, and ends it

Script: `test/privileged/launch/errand-takes-running-job-over.sh`.

**Found by** a model that tested the system.

The class is PROMISE, and the trigger is unusual: `take-over` in the file of settings, and a command under `kedge run` on other hosts.

**Promise.** In a hand-over, "the old nodes stay until the job has resumed", and "if the hand-over fails, they relaunch the job" (docs/run.md).

**How it shows.** While the job runs, the operator gives `kedge run --hosts b1,b2 -- kedge list`. The model is stopped and the job handed over. The command says that the job finished, and exits with 0. The first `kedge run` exits with 75, so nothing runs the job.

**Cause.** `runner.run` heeds `TakeOver` before it knows that the command is an errand. `awaitRelease` then takes the errand's end for the job's, and releases the old nodes.

Release 0.5.0 has it too.

**Fix.** `keepToErrand` drops `--take-over`, with [the other settings for the model](errand-cuts-watched-output.md).

**Test.** The script, which was expected to fail before the fix.

**Cost.** None.

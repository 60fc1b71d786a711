# A job that finished near its deadline was given up

Script: `deadline-fails-finished-job`. A model that tested the operator's tools found it. It takes only plain use.

**How it showed.** A job on one machine took its last checkpoint and exited with 0. The drain ended about 15 s before the deadline. `kedge run` exited with 70: "the job exited with status 0, but its last
checkpoint is not saved yet; `kedge status` says why. Checkpoint 2000000001 (step 1000) is durable". With a far deadline it exited with 0.

**Promise.** The status is 0 if the job has finished and its last checkpoint is durable, and 70 if it failed.

**Cause.** As in `deadline-drops-first-save`: `supervisor.unsettled` stops waiting for the open save at `stopper.late`, and `doubtFinish` then gives the job up. Nothing revises that after the drain.

**0.3.0** does the same.

**Fix.** For a job that has finished, `supervisor.pressed` lets the deadline end the wait early only if some saved checkpoint has yet to drain. With one domain none ever has.
Once the deadline has passed, the wait also ends if no byte has moved for 5 s, or if the drain has [only repeated itself](full-store-outlasts-deadline.md) for so long.

**Tests.** The script, which fails without the fix, and `TestAFinishNearTheDeadlineAwaitsASaveThatHoldsUpNoDrain`.

**What is left.** By the code, a job with several domains can still get status 70 if its last save is open when an earlier checkpoint's drain has to start. That was not reproduced, and it loses nothing.

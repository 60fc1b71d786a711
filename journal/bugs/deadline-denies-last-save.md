# An allocation that had saved was said to have saved nothing

Script: `deadline-denies-last-save`. A model that tested the operator's tools found it. It takes only plain use.

**How it showed.** A job on one machine took its allocation's only checkpoint when it was advised to stop. `kedge run` ended in time with "it saved no checkpoint, so it needs a longer allocation. Checkpoint
2000000001 (step 1000) is durable". The code that adds those words also cancels `--requeue`, so the campaign would leave the queue. The script checks the words, and was not run in Slurm.

**Promise.** `--requeue` requeues the job "unless the allocation saved nothing" (run.md).

**Cause.** As in `deadline-drops-first-save`: with one domain the save is the drain, and `supervisor.settle` gives its verdict at `stopper.late`, before that has ended. Nothing revises it after the drain.

**0.3.0** does the same.

**Fix.** `Result.creditLastSave` takes the verdict back, and restores the requeue, if the last drain ends with a checkpoint that is newer than the one that the allocation began with.

**Tests.** The script, which fails without the fix, and `TestASaveThatEndsInTheLastDrainEarnsTheRequeue`.

**Cost.** None is known.

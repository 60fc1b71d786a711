# A job that saved the step it had restored was requeued for ever

Script: `test/privileged/slurm/same-step-requeued-for-ever.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** Allocations too short for one step saved the restored step when advised to stop. That counted as progress, and no event came.

**Cause.** The requeue compared IDs, where the count of crashes already had a rule that looks at steps.

**Fix.** A new checkpoint of the same step is now no progress, and [neither are two](same-step-twice-requeued-for-ever.md). The allocation is not requeued, and `gave-up` is sent. A program that gives all its checkpoints one step must save three times in an allocation to be requeued.

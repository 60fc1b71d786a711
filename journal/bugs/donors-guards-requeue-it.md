# The guards requeued a job that had handed over

Script: `test/privileged/slurm/donors-guards-requeue-it.sh`. A model found it.

**How it showed.** A donor's `kedge run` was killed while its nodes still stayed. The user later halted the heir, and the donor started again and ran the model on.

**Cause.** The guards always took the job to be with their own allocation.

**Fix.** They know who had the job as their run began. If the store's log names a later allocation that is not one of keepers, they neither requeue nor drain, and ask the heir's leader for no last look.

**Cost.** One more read of the store before a guard's drain.

# A halted member ran again after the ensemble's requeue

Script: `test/privileged/ensemble/halted-member-runs-again.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** One of two members was halted. The other requeued the job, and the first then ran to its end.

**Cause.** Only a finish was recorded for later allocations.

**Fix.** The member's card names the allocation of its halt. A later allocation of the same Slurm job skips it, with 75. A new job resumes it, as it does a lone job.

**Cost.** A requeue by hand does not resume it either.

# Cancelling a job that had handed over ended its heir

Script: `test/privileged/slurm/cancelled-donor-ends-heir.sh`. A model found it by reading its own fix of [another bug](failed-heir-cancels-successors.md). No release had it.

**How it showed.** `scancel` of the old job, while its heir was starting the model, ended the chain and cancelled the heir.

**Cause.** The old job now keeps the turn until the heir has resumed, and it took any cancel for one of the job that runs the model.

**Fix.** It gives the function that decides an ending the fact that the job is with an heir.

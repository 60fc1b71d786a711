# Nobody requeued a job whose guards had died first

Script: `test/bugs/review/first-node-outlives-guards.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** The spare died, and later the first rack. The job kept its last node, empty, until its time limit.

**Cause.** Two nodes were picked once to requeue the job if the first one died, and both were among the dead.

**Why it is open.** A fix was built and passed the script, but too late to pass the Slurm tests and a second tester, so it is not in. It was this. A guard whose step ends is started again on another node.

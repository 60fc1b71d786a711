# Nobody requeued a job whose guards had died first

Script: `test/bugs/review/first-node-outlives-guards.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** The spare died, and later the first rack. The job kept its last node, empty, until its time limit.

**Cause.** Two nodes were picked once to requeue the job if the first one died, and both were among the dead.

**Fix.** A guard whose step ends is started again on another node.

**Test.** The script.

**Cost.** None. If both guards die with the first node, before Slurm has noticed either, the job still idles.

# Nobody requeued a job whose guards had died first

Script: `first-node-outlives-guards.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** The spare died, and later the first rack. The job kept its last node, empty, until its time limit.

**Cause.** Two nodes were picked once to requeue the job if the first one died, and both were among the dead.

**Fix.** A guard whose step ends is started again on another node.

**Test.** The script. It used to kill the first node once Slurm listed the new guard's step, and failed now and then, since the guard had not started yet.
With no pause at all, that failed in 7 of 8 runs. It now waits for the guard's process, no longer than before, and 0.3.0 still fails it.

**Cost.** None. If both guards die with the first node, before Slurm has noticed either, the job still idles.

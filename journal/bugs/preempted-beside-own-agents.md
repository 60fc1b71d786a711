# A preempted job with agents of its own was called finished

Script: `preempted-beside-own-agents.sh`. A model that tested the operator's tools found it.

**How it showed.** A batch script started its own agent, and then `kedge run`. The program left with 0 for a preemption's `SIGTERM`, at step 3 of 9. The job was completed, and not requeued.

**Cause.** Slurm signals only the steps. `kedge run` [hears of that from the agents](warned-steps-called-finished.md), and these were in no step.

**Fix.** If others have started the agents, each launch in Slurm gets an idle step that runs `cat`. If a signal ends that, an exit with 0 is a stop.
To ask Slurm whether the job was preempted would have missed the `--signal` of `sbatch` and `scancel`.

**Test.** The script.

**Cost.** One more step for each launch of such a job.

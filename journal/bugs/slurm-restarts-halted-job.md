# A halt that the launcher never heard was undone

Script: `test/privileged/slurm/slurm-restarts-halted-job.sh`. A model found it by reading, and another wrote the script.

**How it showed.** The user halted a job whose `kedge run` was cut off or frozen. Slurm or Kedge then requeued it, or a successor started, and the model ran on.

**Cause.** Only the `kedge run` that had heard a halt acted on it.

**Fix.** Each notice names its allocation, and has the store log's count of halts as that began. A higher count means that it was halted. A later allocation of the same Slurm job then leaves at once, and a successor ends the chain. A job that the user submits afterwards runs.

**What is left.** If the leader cannot write to the store either, and ends before `kedge run` has heard from it, nothing that survives knows of the halt. A halt could refuse to succeed without the store, but an outage is a likely reason to halt.

**Cost.** Two small reads at the start of a job that was requeued, or is part of a chain. `scontrol requeue` resumes a halted job only [if its `kedge run` had come to its own end](script-halts-and-requeues.md).

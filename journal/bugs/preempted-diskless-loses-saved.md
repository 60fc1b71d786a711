# A preemption lost the saved checkpoints of a job with no disks

Script: `test/bugs/review/preempted-diskless-loses-saved.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** A `--diskless` job was preempted with 40 s of grace. No node failed, but its saved checkpoints were gone before they could be drained.

**Cause.** Slurm begins the grace time with `SIGTERM` to every step. The agents exited, and their memory had the only copies.

**Fix.** A diskless agent that `kedge run` has started in Slurm ignores that signal, and its rope now sends `SIGINT`. The agents' death was also how a program that left with 0 for that signal was told from one that had finished. So with such agents, `kedge run` asks Slurm for the job's end before it judges.

**Test.** The script.

**Cost.** A diskless job that finishes after its time limit was shortened counts as stopped, and is run once more.

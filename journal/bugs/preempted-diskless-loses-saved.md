# A preemption lost the saved checkpoints of a job with no disks

Script: `test/bugs/review/preempted-diskless-loses-saved.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** A `--diskless` job was preempted with 40 s of grace. No node failed, but its saved checkpoints were gone before they could be drained.

**Cause.** Slurm begins the grace time with `SIGTERM` to every step. The agents exited, and their memory had the only copies.

**Why it is open.** A fix was built and passed the script, but brought a wrong answer, and was undone. It was this. A diskless agent that `kedge run` has started in Slurm ignores that signal, and its rope now sends `SIGINT`. The agents' death was also how a program that left with 0 for that signal was told from one that had finished. So with such agents, `kedge run` asks Slurm for the job's end before it judges.

**Why that failed.** A model that tested it wrote `review/diskless-term-called-finished`. Slurm does not move the job's end if less time is left than the grace time, or for `scancel --signal=TERM`. A program that left with 0 for the signal was then
called finished, at step 3 of 9. That script stays as a test.

**What to try.** Have the agent report the signal that it has outlived, so that `kedge run` need not infer it.

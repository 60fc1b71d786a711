# A preemption lost the saved checkpoints of a job with no disks

Script: `preempted-diskless-loses-saved.sh`. A model that tested Kedge under Slurm found it. 0.3.0 has it too.

**How it showed.** A `--diskless` job was preempted with 40 s of grace. No node failed, but its saved checkpoints were gone before they could be drained.

**Cause.** Slurm begins the grace time with `SIGTERM` to every step. The agents exited, and their memory had the only copies.

**Fix.** A diskless agent that `kedge run` has started in Slurm outlives `SIGTERM`, `SIGINT` and `SIGHUP`, and counts them in its report.
`kedge run` then reads the job's end again, takes an exit with 0 for [a stop](warned-steps-called-finished.md), and does not count a failure as the program's crash.
Its agents now end when their standard input does. Before, a shell beside each waited for that and sent `SIGTERM`.

**An attempt that failed.** The first fix ignored the signal, and inferred a preemption from the job's end having moved. Slurm does not move it if less time is left than the grace time,
or for `scancel --signal=TERM`. A program that left with 0 for the signal was then called finished at step 3 of 9, as `diskless-term-called-finished` showed, and the fix was undone.

**Tests.** Both scripts, and `TestASignalThatEndsTheRanksIsNoCrashAndCountsForOneLaunch`.

**Cost.** A node's report and status gain the field `signals`. To end such an agent by hand takes `SIGKILL`.

**Not covered.** Agents that the user starts in a step of their own still end at `SIGTERM`, since nothing else would end them.

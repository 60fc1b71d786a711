# A program that left for Slurm's warning was called finished

Script: `warned-steps-called-finished.sh`. A model that tested Kedge under Slurm saw it once, and one that tested the operator's tools found it again with a script of its own, which passes too. 0.3.0 has it too.

**How it showed.** `scancel --signal=USR1` reached a program that leaves with 0 for that signal. `kedge run` exited with 0 at step 3 of 9. `#SBATCH --signal=USR1@600` does the same.

**Cause.** Slurm sends such a signal to the job's steps and not to its script. `kedge run` heard nothing, and the agents ignored it.

**Fix.** The agents are a step too. Each counts the signals that it outlives, and reports the count. If it has risen during a launch, an exit with 0 is a stop, and `--requeue` requeues the job.
The signal does not start a stop, since programs also use one to ask for a checkpoint or a line of statistics, and go on.

**Tests.** The script, and `TestAnExitOf0AfterASignalToTheStepsIsAStop`.

**Cost.** A job that does finish after such a signal gives 75, and its next run finds nothing left to do. In Slurm, every exit with 0 waits half a second for an agent's word.

**Not covered.** A signal that is sent to the program's step or processes alone, and any but `TERM`, `INT`, `HUP`, `USR1`, `USR2`, `ALRM` and `XCPU`.

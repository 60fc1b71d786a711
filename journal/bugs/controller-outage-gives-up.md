# A job gave up while Slurm's controller was away

Script: `controller-outage-gives-up.sh`. A model that tested Kedge under Slurm saw it once, and the script repeats it.

**How it showed.** The controller was away for 40 s between two sruns of a script. Three launches failed, and the job ended with 70.

**Cause.** An srun that could not start its step counted as a crash of the program.

**Fix.** Before it counts a crash in Slurm, `kedge run` runs an empty step on the same nodes. If that fails too, it waits up to `--node-wait` for one to run, and relaunches then.

**An attempt that failed.** It waited until `squeue` answered. A controller that has just returned answers that, but refuses steps until the nodes have reported to it.

**Tests.** The script, `TestAFailureIsACrashOnlyIfSlurmCanStartAStep` and `TestAJobStopsIfSlurmNeverStartsAStepAgain`.

**Cost.** A relaunch after a crash waits for one more step. The script starts again from its last checkpoint.

**Not covered.** `--no-retry 1` makes such an srun's status final.

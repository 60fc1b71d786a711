# With proctrack/cgroup, the first task on each node gets none of Slurm's signals

Script: `test/privileged/launch/escort-swallows-signals.sh`.

**Found by** a model that tested a fix.

The class is HANG, and the work since the last checkpoint is lost with it. The trigger is plain: `proctrack/cgroup` is Slurm's default, and `sbatch --signal`, `scancel --signal` and the SIGTERM of a time limit are everyday use.

**The promise:** run.md says that a job that exits with 0 after a signal to its step counts as stopped, and the escort is meant to change nothing for a task.

**How it shows:** A watched program of two tasks writes its restart file and leaves when it gets SIGUSR1. After `scancel --signal=USR1 JOB`, task 1 gets the signal and task 0 never does. No restart file is written, and the job runs on. Rank 0 is always among the tasks that miss it.

**The cause:** `proctrack/cgroup` sends any signal but SIGKILL only to the direct children of slurmstepd (`_slurm_cgroup_is_pid_a_slurm_task`), unless a newer Slurm has `SignalChildrenProcesses=yes`. That child is now the escort, which blocks all signals and passes none on. All of the tests' Slurms use `proctrack/linuxproc` or `proctrack/pgid`, which signal the program too.

**It is a regression,** from 963ce348. The script passes on release 0.5.0.

**Fix.** The escort becomes the program, and leaves only [a sibling](../an-escort-for-each-task.md). That Slurm signals every process of a step was a wrong guess, from the two ways of tracking that the tests had.

**Tests.** The script, which failed before the fix. `test/privileged/launch/escort-changes-nothing.sh` compares twelve sruns with and without the escort.

**Cost.** The escort no longer sees a SIGTERM to the step, and its report races the step's end.

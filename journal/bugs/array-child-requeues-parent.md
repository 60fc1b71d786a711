# A job requeued the array task that had submitted it

Script: `array-child-requeues-parent.sh`. A model that tested the fixes to `kedge run` found it. It is older than the fixes.

**How it showed.** `--requeue` ran the finished task again, and the stopped job failed. The job had also read the task's time limit for its own.

**Cause.** A job inherits `SLURM_ARRAY_JOB_ID` and `SLURM_ARRAY_TASK_ID`, and Kedge took them for its name.

**Fix.** `kedge run` asks Slurm whether its job is a task of an array. The program keeps the variables.

**Test.** The script.

**Cost.** One `squeue` at the start.

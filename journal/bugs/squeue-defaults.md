# A filter for squeue hid the time limit

Script: `squeue-defaults.sh`. A model that tested Kedge's assumptions about Slurm found it.

**How it showed.** With `SQUEUE_PARTITION` in the user's profile, Slurm killed the job at its limit, with no drain and no requeue.

**Cause.** squeue applies such filters beside `--jobs`, and its empty answer was read as "no limit".

**Fix.** Slurm's commands run without the user's `SQUEUE_`, `SCANCEL_` and `SCONTROL_` variables, and an empty answer no longer replaces a known limit.
If the first answer is empty, the log says so and Kedge keeps asking. Refusing to start was tried, but stops a job for want of a time limit that it may not have.

**Test.** The script.

**Cost.** None.

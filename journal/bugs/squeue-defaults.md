# A filter for squeue hid the time limit

Script: `test/bugs/assumptions/squeue-defaults.sh`. A model that tested Kedge's assumptions about Slurm found it.

**How it showed.** With `SQUEUE_PARTITION` in the user's profile, Slurm killed the job at its limit, with no drain and no requeue.

**Cause.** squeue applies such filters beside `--jobs`, and its empty answer was read as "no limit".

**Fix.** Slurm's commands run without the user's `SQUEUE_`, `SCANCEL_` and `SCONTROL_` variables, and an empty answer is an error.

**Test.** The script.

**Cost.** None.

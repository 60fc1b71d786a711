# `kedge run` waited for ever for a launcher whose ranks had closed

Script: `run-waits-after-close.sh`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** A rank hung between `kedge_close` and `MPI_Finalize`, and the job held its allocation to the end in spite of `--hang-after`.

**Cause.** Silence stopped counting once every rank had left, because a script may go on to other work.

**Fix.** It now counts on if the command is itself srun or mpirun, and the user gave `--hang-after`. The launcher is then ended, the last checkpoint
is drained, and the status is 70. There is no relaunch, since the job has done its work and would write its last output twice.

**Tests.** The script, and `TestOnlyALauncherIsEndedOnceTheRanksHaveClosed`.

**Cost.** A program that works for longer than `--hang-after` after it has closed Kedge is ended.

# A rehearsal hid the program's own error

Script: rehearse-hides-cause. A model that ported MITgcm as a new user found it.

**How it showed.** The resumed job stopped with a clear message. The rehearsal showed only mpirun's boilerplate, and blamed a `--no-retry` that the user had not given.

**Cause.** It showed the log's last 12 lines, and Open MPI writes more than that. The flag is the rehearsal's own.

**Fix.** It shows the last 12 different lines that the job itself wrote in the leg that failed, and then the launcher's last three. MPI's lines are shown only if there are no others.

**Test.** The script, and `TestCause` for other launchers' forms. **What remains.** An error that a model writes only to a file is not shown.

# `--no-retry` went by a bystander's exit status

Script: `no-retry-takes-bystander.sh`. A model that tested Kedge as a new user found it.

**How it showed.** One rank was killed, and another exited with 1 when srun ended it. With `--no-retry 1`, the job was given up.

**Cause.** Kedge took the first of srun's lines that gave an exit status, and a task that a signal has ended has none.

**Fix.** It takes srun's first line about a task, of any kind.

**Tests.** The script, and `TestTheFirstTaskToFailDecidesTheStatus`.

**Cost.** None.

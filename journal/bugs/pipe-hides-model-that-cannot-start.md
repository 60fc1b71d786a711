# With `set -e` and `| tee`, a stopped job whose model cannot start is called finished

Script: `test/privileged/launch/pipe-hides-model-that-cannot-start.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: a model that is logged through a pipe, a stop between two rounds, and then a model that cannot start.

**Promise:** R1 and run.md: a job has failed "if it neither restored nor saved in a job that is unfinished".

**How it shows:** `kedge run` exits with 0 and says that the job finished, at step 10 of 30.

**Cause:** `hidesFailures` (launch/command.go) trusts any script with -e, but a pipe hides a failure from that. By the code, it also trusts a later `set +e`, and any script behind `srun`, `env` or `timeout`.

**Regression:** No. Release 0.5.0 fails too. It is a gap in the fix of stopped-script-called-finished, 400fcfb5.

**Suggested fix:** Take a script for lenient if it has `set +e`, or a pipe and no `pipefail`. Have the manual and the message ask for `set -eo pipefail`.

**Fix.** None has been tried yet, and the script is expected to fail.

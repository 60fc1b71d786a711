# A pipe hid from `set -e` that the model could not start

Script: `test/privileged/launch/pipe-hides-model-that-cannot-start.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: a model that is logged through a pipe, a stop between two rounds, and then a model that cannot start.

**Promise:** R1 and run.md: a job has failed "if it neither restored nor saved in a job that is unfinished".

**How it shows:** `kedge run` exits with 0 and says that the job finished, at step 10 of 30.

**Cause:** `hidesFailures` (launch/command.go) trusts any script with -e, but a pipe hides a failure from that. By the code, it also trusts a later `set +e`, and any script behind `srun`, `env` or `timeout`.

**Regression:** No. Release 0.5.0 fails too. It is a gap in the fix of stopped-script-called-finished, 400fcfb5.

**Suggested fix:** Take a script for lenient if it has `set +e`, or a pipe and no `pipefail`. Have the manual and the message ask for `set -eo pipefail`.

**Fix.** A script is believed only if it has `pipefail` or no pipe, and no `set +e`. A rule that reads no script was looked for. To the agents this run is the same as [one that must get 0](node-lost-after-model-gets-70.md), so such a rule needs a way for a script to declare its end, which no script has today.

**Test.** The script, which failed before the fix.

**Cost.** This still reads text, and can be misled: by `|| true`, by a script that another calls, or by one behind `srun`, `env` or `timeout`.

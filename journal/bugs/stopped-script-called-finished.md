# A script that was stopped between two rounds is called finished when its model next fails to start

Script: `test/privileged/launch/stopped-script-called-finished.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is ordinary: a halt or a deadline comes between two runs of a script, and the model cannot start in the next allocation. The script has no `set -e`.

**Promise.** docs/run.md says that a program which exits with 0 has still failed if it neither restored nor saved in a job that is unfinished.

**How it shows.** The first `kedge run` exits with 75 at step 10 of 30. In the second, no rank ever opens Kedge. It says "the job finished", and exits with 0. If the halt comes while the model is open, the second gives 70.

**Cause.** `noteEnd` in internal/launch/supervisor/outcome.go goes only by the last run, which had closed well. So the notice has the state "stopped" together with `Closed`, and internal/launch/runner.go does not take the job for unfinished.

**Release 0.5.0.** It has the bug too, since it had no such check.

**Suggested fix.** Count a job as unfinished whenever `kedge run` itself ended its command, whatever its last run did.

**Fix.** None has been tried yet, and the script is expected to fail.

# A script that was stopped between two rounds was called finished

Script: `test/privileged/launch/stopped-script-called-finished.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is ordinary: a halt or a deadline comes between two runs of a script, and the model cannot start in the next allocation. The script has no `set -e`.

**Promise.** docs/run.md says that a program which exits with 0 has still failed if it neither restored nor saved in a job that is unfinished.

**How it shows.** The first `kedge run` exits with 75 at step 10 of 30. In the second, no rank ever opens Kedge. It says "the job finished", and exits with 0. If the halt comes while the model is open, the second gives 70.

**Cause.** `noteEnd` in internal/launch/supervisor/outcome.go goes only by the last run, which had closed well. So the notice has the state "stopped" together with `Closed`, and internal/launch/runner.go does not take the job for unfinished.

**Release 0.5.0.** It has the bug too, since it had no such check.

**Suggested fix.** Count a job as unfinished whenever `kedge run` itself ended its command, whatever its last run did.

**Fix.** To the agents, this is the same as [a script that skips a model which is done](done-model-skipped-gets-70.md): a run closes, the script is cut short, and the next launch has no run. Calling every such job unfinished would bring that bug back. What differs is whether the script's status means anything. So after a command was cut short, a shell script without `-e` cannot finish the job with no run. Kedge looks for that option on the command line, in the first line, and in a `set`.

**Test.** The script, which failed before the fix.

**Cost.** A script without `-e` that has nothing left to do gets 70, and is told to add it. One that has it and still hides a failure, as by `|| true`, is believed, and so is a driver in another language.

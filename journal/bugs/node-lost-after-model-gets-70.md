# A node that died after the model's end made the job fail for good

Script: `test/privileged/launch/node-lost-after-model-gets-70.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG, and a regression. The trigger is an ordinary fault.

**Promise.** `kedge run` exits with 0 if the job finished. The rule about a command that neither restores nor saves is only for a job that is unfinished, as done-model-skipped-gets-70 checks.

**How it shows.** Every rank closes Kedge with step 20 durable, and its script goes on to other work. A node dies then. The relaunch skips the model, which is done, and exits with 0. `kedge run` gives up, since "its last run had not come to its end", and so does each later run. With one script around `mpirun`, the same fault gives 0.

**Cause.** `noteEnd` in internal/launch/supervisor/outcome.go takes any failure of a command that is started for each rank as a crash of the model, even if the run had closed well before.

**Release 0.5.0.** It does not have the bug.

**Suggested fix.** Once all of a run's ranks have closed, do not let the loss of a node make the job unfinished again.

**Fix.** A command that fails together with a node is no longer taken for a crash of the model. Whether the ranks had closed decides, as it does for a script.

**Test.** The script, which failed before the fix.

**Cost.** None.

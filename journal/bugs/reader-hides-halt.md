# A halted job was called finished once a later program had opened Kedge

Script: `test/privileged/launch/reader-hides-halt.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is an ordinary fault: `kedge run` is paused while the halt takes effect.

**Promise.** A job that stops on `kedge halt` gives 75, and only one that finished gives 0.

**How it shows.** The model obeys the halt at step 4 of 1,000, and a plotter then restores and closes. When `kedge run` wakes, it says "stopping: asked by `kedge halt`", then "the job finished", and exits with 0. With no pause it gave 75 in four tries.

**Cause.** In internal/launch/supervisor/stop.go, `advised` is set only from the `Stop` of the run that the leader shows, which is now the plotter's. `settle` ignores a halt that it knows of only by `HaltUnixMs`.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Have the leader or the nodes keep, for the whole launch, whether any run was advised to stop. More simply, never call a job finished after a user's halt during its launch.

**Fix.** The status says when a user's halt last reached some ranks, whichever run it shows. After one, an exit with 0 is a stop. To count every halt would also stop a script that finished without ever hearing it.

**Test.** The script, which failed before the fix.

**Cost.** None.

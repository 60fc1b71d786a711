# A script's later program erased the crash of its model

Script: `test/privileged/launch/reader-hides-early-crash.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is ordinary: a model crashes after its restore and before its first checkpoint, in a script with no `set -e` whose next program also opens Kedge.

**Promise.** The changelog says that `kedge run` gives 70 after an exit with 0 if any run of a script left without `kedge_close`.

**How it shows.** The model restores step 10 and dies of SIGSEGV. A plotter then restores and closes. `kedge run` says "the job finished" at step 10 of 30, and exits with 0. A pause of 3 s between the two makes no difference.

**Cause.** Programs that call `kedge_open` outside Slurm share the launch's `KEDGE_RUN`, and an ID is refused only once it has taken a checkpoint. `noteOpening` in internal/node/runs drops any failure with the same ID, taking the new process for a rank that had only lost its connection.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Forget a death only if the rank that returns is the same process, as by a random token of its handle.

**Fix.** An agent keeps the process IDs with each failure, and only one of those processes can make up for it.

**Test.** The script, which failed before the fix.

**Cost.** None. An agent that cannot see its ranks' process IDs forgives as before.

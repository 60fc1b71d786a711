# A kill between two names stranded VeloC processes that use VELOC_Init_single

Script: `test/privileged/veloc/veloc-lone-processes-move-and-die.sh`. A model found it on the real programs, while it tried such processes under kills.

**How it showed.** Two processes saved `ocean` and then `ice` at each step, and one was killed in between. Every relaunch asked for the last version that both names had, and was told that processes without MPI cannot go back together. The job gave up with 70. Nothing was lost. The manual had that limit, but the real library has none.

**Cause.** A rollback ends the run, so no process may still be in a call, and the only barrier was MPI's.

**Fix.** A restore of no regions serves as the barrier. The first process then rolls back, the others wait until the list of checkpoints has a new one, and all open Kedge again.

| Another way | Why not |
|---|---|
| Let each process roll back | One that is still starting would take the ended run for a job with no version. |
| Roll back, and fail the launch | It needs `kedge run`, and counts as a crash. |

**Test.** The script, which failed before the fix. It also moves the job to a new store by an export in mid-round.

**Cost** (reasoned). One more collective call, only when the job goes back. If the first process fails and does not exit, the others give up after ten minutes.

**Elsewhere.** SCR always has a communicator.

`test/privileged/scr/scr-import-goes-on.sh` tries imports of SCR checkpoints under kills, and found no bug.

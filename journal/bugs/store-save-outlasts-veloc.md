# Two limits of the SCR and VeloC libraries were shorter than a drain

Scripts: `store-save-outlasts-veloc` and `rollback-outlasts-veloc`. A model found them by [listing the waits](../constant-waits.md).

**How they showed.** In one rack a save is a whole drain, and the wait for it failed after an hour, which two drains exceed. Without MPI, the other processes gave up after 10 minutes while the first took the job back, though that drains its source first.

**Cause.** Both limits were meant for a cluster that had died, and ran whether or not the store moved.

**Fix.** The wait for a save starts again while the leader reports progress, as a required call's does. The leader holds a rank's request for the list while a rollback's drain moves, and that time does not count.

**Test.** The scripts, whose program cuts the two limits to seconds.

**Cost.** A job in one domain gets new orders every few seconds during a save.

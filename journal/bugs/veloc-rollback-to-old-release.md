# After a rollback to a checkpoint of 0.3.0, a name comes back from the abandoned run

Script: libraries/veloc-rollback-to-old-release. A model that reviewed the VeloC fixes wrote it, for the case that [the fix](veloc-rollback-later-name.md) had left. **It is open.**

**How it shows.** Under 0.3.0, a job's second name began after step 20. Upgraded and rolled back to step 20, it restarts with ocean 20 and statistics 30, and exits with 0 and a wrong sum.

**Cause.** Only tokens tell the job's own files in `persistent` from those that it took over, and 0.3.0 wrote none.

**Why it is open.** No fix was written. Such a file looks the same as one of the real library, which a job must read if it took over several names and has not yet saved them all.
Emptying `persistent` before the restart avoids the bug, as the script shows with `CONTROL=1`.

# A job that a launched script submits loses the user's relative KEDGE_STORE

A model found it, on the real programs at 02dcd426. Its class is PROMISE, and its trigger is unusual. It is a regression of 7490fafb; with release 0.5.0 the next leg resumes.

**Promise.** A missing flag comes from the environment, and a launched script may submit a job.

**What the user sees.** The user exports `KEDGE_STORE=checkpoints`, and the launched script submits the next leg. That exits with 2 and "no store; give --store or set KEDGE_STORE". With an absolute path it resumes.

**Cause.** The launch makes the variable absolute, so `Listed` in internal/launch/process/outer.go takes it for the launch's own. `LeaveOuterLaunch` then unsets it, and does not put back the user's value.

**Fix.** A variable that the user has set is never listed as the launch's, whatever value the launch gives it.

**Test.** `test/privileged/launch/submitted-job-loses-relative-store.sh`.

**Cost.** None.

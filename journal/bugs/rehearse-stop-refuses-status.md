# A rehearsal blamed a job for its exit status at a stop

Script: `test/e2e/rehearse/rehearse-stop-refuses-status.sh`. A model found it, as a tester. It came with [the rehearsed stop](rehearse-never-stops.md).

**How it showed.** A model saves at the advice to stop, and exits with 75. A real `kedge run` takes that for a stop, but the rehearsal said `BAD RESTART`.

**Cause.** The rehearsal gave `--no-retry` for every status, which makes it final.

**Fix.** The run that is stopped has no such flag, so `kedge run` judges its end as it would a real one.

**Test.** The script, which failed before the fix.

**Cost.** A job that crashes at the advice is judged only by its resume, which is then from an earlier checkpoint.

# Status 0, though the agent had refused a script's last run

Script: `test/privileged/launch/refused-second-run-exits-0.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is plain use with a mistake: two programs of a script with no `set -e` give different names for the job.

**Promise.** docs/run.md says that the status is 0 if the job finished, and that a program which exits with 0 has still failed if its restore did, or if any rank left without `kedge_close`. Here the mismatch is reported by the open, just before the restore.

**How it shows.** A spin-up saves step 10. The model is then refused with `KEDGE_EMISMATCH`, and does none of its work. `kedge run` says "the job finished", and exits with 0. If the refused run is the only one, the status is 70. A second program that is refused because it has the first one's run ID, and that then closes, also gave 0.

**Cause.** `misfit` in internal/launch/supervisor/failure.go heeds a refusal only if no run began in the launch.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Have the node list a refused open among its `Endings`, as it does a failed restore.

**Fix.** An agent lists a refused first `kedge_open` among its `Endings`. Like a failed restore, it is forgiven if the same process opens again.

**Test.** The script, which failed before the fix.

**Cost.** None.

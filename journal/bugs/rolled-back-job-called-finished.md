# A job that was rolled back was called finished

Script: `test/privileged/launch/rolled-back-job-called-finished.sh`.

**Found by** a model, as a tester.

**Class.** It is WRONG. The trigger is ordinary: after a rollback, the rebuilt model cannot start, and its script has no `set -e`.

**Promise.** docs/run.md says that a program which exits with 0 has still failed if it neither restored nor saved in a job that is unfinished.

**How it shows.** The job finishes at step 20, and is rolled back to step 10. The next `kedge run` starts no rank, says "the job finished" with step 10 durable, and exits with 0. The same happens after `kedge run -- kedge import`, whose own end marks the job as finished.

**Cause.** internal/launch/runner.go takes `Unfinished` from the state of the last notice alone, however old that is.

**Release 0.5.0.** It has the bug too, since it had no such check.

**Suggested fix.** Count the job as unfinished if its newest checkpoint is later than the ID in the notice, and do not let an import mark it as finished.

**Fix.** The last `kedge run`'s word holds only for the checkpoints that it knew. With a newer one, as a rollback makes, the job is unfinished. An import leaves the job as stopped.

**Test.** The script, which failed before the fix.

**Cost.** None.

# The status did not say that a rollback held the job

Script: `status-misses-waiting-rollback.sh`. A model that tested the operator's tools found it. 0.3.0 has it too.

**How it showed.** A rollback had timed out while the store was down, and the relaunched job stood in its restore. `kedge status` gave only the warning that nothing becomes durable.

**Cause.** The leader lists no rollback until it has taken effect, and did not report one that waits.

**Fix.** It now does. That is a warning, and critical while the store fails.

**Test.** The script, and two cases in `judge_test.go`.

**Cost.** The status has a new field, `rolling_back`.

# halt-dies-with-leader

Script: `test/privileged/launch/halt-dies-with-leader.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (the launcher is paused too).

**How it showed.** `kedge halt` succeeds between two saves, the leader dies, and the job runs on.

**Cause,** by the finder's reading. control/coordinator/commands/commands.go:282-289.

**Fix.** The halt was only in the leader's memory. It is now an event in the replicated log, which each new leader reads. That still did not outlast the epoch (`test/privileged/launch/halt-dies-with-epoch.sh`). So the store log counts the halts, and `kedge halt` waits up to 3 s for that entry. It does not fail without it, since a job must be stoppable in an outage. Such a halt is lost only if the epoch ends too before `kedge run` has looked. See [the rule](../a-verdict-from-evidence.md).

**Test.** The script failed before the fix.

# A store outage during a hand-over lost a diskless job's saved checkpoints and pins

Script: `test/privileged/launch/outage-in-hand-over-wipes-diskless.sh`.

**Found by** a model that tested the system.

**Class:** LOSS. The trigger is an ordinary fault, but it must begin in the moment between the new allocation's claim and its first answer.

**Promise:** Promise 16 says that the old nodes are released only when every kept checkpoint is durable or in two new domains. docs/run.md says that `kedge run` waits while only diskless agents have a checkpoint.

**How it shows:** The store fails just after the new allocation has claimed the job, for longer than `--node-wait`. The old `kedge run` says that no leader has answered, exits with 75, and ends its agents, an hour before its deadline. No node has failed. The job then resumes from step 1 in place of step 3, and its pin is listed as lost.

**Cause:** `lend` in internal/launch/supervisor/handover.go leaves with `Elsewhere` once it has had no status for `NodeWait`. `conclude` then skips the drain, and nothing asks `holdsOnlyCopies`. By reading, a dead heir has the same effect if `--restore-wait` is about as long as `--node-wait`.

**Release 0.5.0** has it too.

**Suggested fix:** Do not take that way out while `facts.OnlyInMemory(s.last)` holds, unless a status has shown the hand-over as secured.

**Fix.** If only memory had a saved checkpoint when the job was last here, silence is no reason to leave, just as in the last drain. That holds even after the hand-over was secured, since the other side may have died in the silence.

**Test.** The script, which failed before the fix.

**Cost.** The old nodes are kept for as long as the outage lasts, or until a second signal.

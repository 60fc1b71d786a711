# One rollback was carried out twice

**Found by** a model that tested the control plane (`rollback-runs-twice`), and by one that tested the operator's tools
(`rollback-leader-dies`).

**How it showed.** The command was still waiting when its leader died. By then the job had gone on and made a new checkpoint
durable. The next leader rolled back again, and the job lost that work.

**Cause.** The client sends a command again after a broken connection, and nothing in it told a leader that this was a second try.
The command also waited for a drain that could be skipped for good, which made the window minutes wide.

**Fix.** A rollback or a reset carries a nonce, which is stored with its effect, and a second try gets the first one's answer. The
command returns as soon as the store log has the rollback. An unpin that is sent again now succeeds too, where it could fail for
want of the checkpoint. See [the design](../rollback-once.md).

**Tests.** `TestACommandThatIsCutShortAndSentAgainTakesEffectOnce` and `TestACommandThatComesAgainLeavesTheWorkSinceAlone` cover a
new leader, a new epoch and other nodes. The simulation sends commands again, and both scripts run with the other tests.

**Cost.** Two new fields in the store log.

# Without `kedge run`, a missed pin was forgotten

Script: `pin-missed-while-agent-restarts`. A model that tested the core under load and faults found it. Release 0.3.0 has it too.

**How it showed.** A rank asked for a pin while its agent was being restarted. The call said that a pin was missed, the job saved on, and `kedge status` listed nothing.
Nor was a pin listed if one node had died and the run was replaced before the call's deadline.

**Cause.** Only [notes for `kedge run`](pin-reaches-no-agent.md) told of a pin that no agent had heard. And at a run's end, the leader counted only the calls for which it had every rank's shard, which a dead node does not report.

**Fix.** A rank tells each new agent of its last 16 pins that it does not know to be saved, and the agent reports those that were skipped. At a run's end, a pin counts if the ranks of all living nodes have made the call.

A model that tested the fix showed with `saved-pin-called-missed` that a new agent takes an old pin for skipped, though it was saved. The leader now ignores that for a call that it lists as a pin.

**Tests.** The scripts, and `TestAPinThatWaitsForADeadNodeIsMissedWithItsRun`.

**Cost.** The message that cancels a request now also names a pin. Agents of earlier releases ignore that.

**What remains.** Without `kedge run`, a job that ends before any agent has heard of the pin leaves no record. Only its call has said so.
That is open, as `pin-unheard-before-run-ends`. So is the case in which the run is replaced first, `pin-unheard-before-run-is-replaced`, which a model's record of a run under faults showed. No fix was built for either.
In the first, nothing lives that the rank could tell. In the second, the agent turns the replaced rank away before it can name its pins, so a fix needs a new way to the leader for runs that have ended.

**Closed.** [A pin is now recorded before its call returns](../owed-pins.md), which replaces this fix and covers what it left open.

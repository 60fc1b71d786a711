# A late node made the leader overlook a job's last checkpoint

Scripts: `drain-wait-misses-last-call` and `new-leader-drops-last-save`. A model that tested the core under load and faults found both.

**How it showed.** All ranks pinned step 20 and closed, while one agent was paused for a moment. `kedge drain --wait` exited with 0 at once, for step 10.
And when the leader changed while a new run waited for the last one's final save, that save was thrown away.

**Cause.** Both ask whether the run is about to save. The answer was yes only if every node had reported its part, so a node's silence counted as a no.

**Fix.** While no rank is known to have died, an open call also counts if it is a pin, if some node's ranks have closed, or if the leader is new and its nodes are
still connecting. The waits end as before, once the save has stood still for long enough.

**Tests.** The scripts.

**Cost.** A new run that starts beside a living one, which has a pin open on only some ranks, waits about 10 s for it.
If a node's ranks close without making a last call that the others made, `kedge drain --wait` waits until `--attempt-deadline` has skipped that call.

# One pin in the queue had a required call skipped

Script: `pin-in-queue-skips-required`. A model found it.

**How it showed.** A pin that waited behind the drain in hand filled the nodes. A call with `KEDGE_REQUIRED` was skipped after `--attempt-deadline`, though the drain moved all the time.

**Cause.** A required call waited for a drain only if the rule's checkpoints were what filled the nodes.

**Fix.** A required or pinned call that lacks room is not overdue while the store gets on, with a drain, a read-back or a file that is written again.

**Test.** The script.

**Cost.** Such a call may wait for whole drains.

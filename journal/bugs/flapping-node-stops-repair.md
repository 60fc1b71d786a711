# A node that kept coming and going stopped repairs and saves

Scripts: `flapping-node-stops-repair` and `flapping-spare-stops-saving`. A model that tested the core under load and faults found both.

**How it showed.** An idle spare's agent was killed and restarted about once a second. A checkpoint that had lost a holder was never repaired, and went
with its other holder. In a cluster of one rack, no checkpoint was saved at all.

**Cause.** After any node's loss, the leader pauses for a reconnect time, in case it comes back. Each loss began the pause again.

**Fix.** The same node's loss starts a pause only once in thirty reconnect times. The finder proposed a wait for each bundle's own holders, but a holder can flap too.

**Tests.** The scripts.

**Cost.** If a node drops out twice within a minute or so, its copies may be repaired although it is about to return.

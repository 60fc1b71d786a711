# An agent leaves under its ranks in an outage of the store

Script: `test/e2e/launch/cut-rope-meets-outage.sh`. A model found it.

**How it showed.** If one agent's connection to `kedge run` has ended, and the store is later away, that agent leaves under its ranks. So the job loses a node in an outage that it should ride out.

**Cause.** `windUp` takes one question with no answer for a sign that the others have left, and each question finds the leader through the store.

**Fix.** An agent [hears in its orders](../winding-up-by-orders.md) whether the job can spare it, which needs no store. It never leaves while it has ranks and a session. With no session, it takes a minute of silence.

**Test.** The script, which watches for longer than that minute. Release 0.7.0 fails it within 25 s. `TestNoAgentLeavesWhileItHasRanksAndASession` tries every word that a leader can send.

**Cost.** An agent with a cut rope that misses the end of its cluster stays for a minute, where it used to leave at once.

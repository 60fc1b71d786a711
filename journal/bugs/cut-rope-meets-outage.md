# An agent leaves under its ranks in an outage of the store

Script: `test/e2e/launch/cut-rope-meets-outage.sh`, which is expected to fail. A model found it.

**How it shows.** If one agent's connection to `kedge run` has ended, and the store is later away, that agent leaves under its ranks. So the job loses a node in an outage that it should ride out.

**Cause.** `windUp` takes one question with no answer for a sign that the others have left, and each question finds the leader through the store.

**Fix.** None has been tried yet. This one is proposed. An agent never leaves while it has ranks and a session. It hears in its orders that the job is abandoned.

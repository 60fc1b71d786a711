# Nodes that lacked room gave up the last copies of a purged checkpoint

A model found it by reading. `TestCopiesGoForRoomOnlyAfterALookAtTheStore` showed it, for a skipped call and for a refused bundle.

**Cause.** The leader gave up the copies of whatever it called durable. The [patrol](../patrol.md) may be hours from a purged file.

**Fix.** The choice is made as before, but the copies stay until the listing that guards an earlier allocation's copies has been made for them too. If it finds a flaw, they stay until that is mended, and then go.

| Question | Answer |
|---|---|
| Why not look first, and choose afterwards? | A shortage is an event. It would have to be remembered, or the leader would go on to give up the second domain. |
| What of a shortage during the look? | It counts for nothing, since room is about to be made. |
| What if the store fails or hangs? | The copies go at once, or after 10 s, so that saves go on. Those of the newest checkpoint stay if the store is known to fail, as they always did. |

**Left.** A purge just before an outage, or just after the look. A pin's copies that go two saves after it, in the same allocation, still rely on the patrol alone. [One gate](../one-gate.md) has since closed the last, and the first for pins.

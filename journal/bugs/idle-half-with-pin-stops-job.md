# An idle half kept the lease for a pin that it could not drain

Script: `test/privileged/membership/idle-half-with-pin-stops-job.sh`.

**Found by** a model that tested a fix.

The class is HANG. The trigger is unusual: a store that takes no more checkpoints, a pin, and a cut between two halves of the nodes.

docs/promises.md says that saves go on with two domains while the store fails. The test half-keeps-the-lease requires that the half with the whole job gets the store.

The leader's half has no rank. The other half has the whole job in two racks, and a whole copy of the pin. The drain fails, and the status says that it is stalled. The idle half renews the lease all the same, and the job's required call is not saved. Without the pin it is saved within 14 s. With a store that is only slow, and no other fault than the cut, the job also saved nothing in 60 s, with 7 minutes of the drain left. The account of half-abandons-pin foresaw that cost, but not a wait without an end.

The cause is `drainsPin` in internal/control/coordinator/storelog/lease.go. It asks only whether a pin is whole and not durable, and not whether any drain gets on.

It is a regression, from 7692a305.

A small fix is to require in `drainsPin` that the drain has no error and has moved within the attempt deadline. It could also leave out a pin each of whose bundles has a holder among the absent nodes that had ranks.

**Fix.** It keeps the lease only while the drain has no error, and has begun or moved within 30 s. A drain that is only slow still holds the other half up, since the leader cannot know that those nodes have kept their disks.

**Test.** The script, which failed before the fix.

**Cost.** None.

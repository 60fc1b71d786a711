# After a rollback and a hand-over to one rack, the old nodes launch a job that the user has stopped

Script: `test/privileged/copies/one-rack-heir-left-behind.sh`.

A model found it, on the real programs. The class is WRONG. The trigger is plain use, but rare: a rollback, a hand-over to nodes of one rack, and a stop before the job has gone on. 0.5.0 did not have it.

The promise is that old nodes are released once every kept checkpoint is durable or in two new domains, and go on only if the new allocation fails.

The store is idle, but the old nodes are not released. After the stop, their `kedge run` says that the heir "has not resumed the job", which it had, and launches the job again.

The cause is that a later change took `c.HasDonors()` out of `Drainable` in internal/control/catalog/policy.go. What a rollback left is still `atStake` in coordinator/handover/donors.go, but `keepsDonors` can no longer drain it, and one rack cannot give it two domains.

**Fix.** While there are donors, an abandoned checkpoint may be drained. That had been taken out because the simulation refused it at seed 92. Its rule now allows it, and still demands that such a checkpoint never becomes the floor.

# The first round after an upgrade deleted a VeloC job's last whole one

Scripts: veloc-upgrade-deletes-last-round and veloc-upgrade-slow-name-first. A model that tested the clients found the first, and one that tested its fix found the second.

**How it showed.** Release 0.3.0 had left version 20 of three names. The upgraded job saved version 30 of two and crashed. No kept checkpoint then had one version of all three.

**Cause.** The catalog finds the ends of rounds by their labels, and those of 0.3.0 do not list what a checkpoint carries.

**Fix.** An earlier checkpoint of 0.3.0, or a rollback's copy with such a label, counts as having every name which has come so far. The newest of them is kept until a later round is whole.
The first version counted it only while some name still had its version, which lost it when a slow name was written first. That condition is gone.

**Tests.** The scripts and `TestTheLastWholeRoundOfAnEarlierReleaseIsKept`, which all failed before.

**Cost.** If two names never share a version, such a checkpoint is kept without need for as long as the job writes them.

A model that tested the fixes found two more cases. [One is fixed](veloc-upgrade-own-counter-last.md), and **the other is open**.

- veloc-upgrade-turns-fill-store: the cost above, which came with the second fix. With two names in turn, a store with room for one more than it keeps is full for good, and `kedge status` says so.
  A rollback's copy of a checkpoint with one name can stay in the same way. A program that puts the step in its names, against the manual, keeps up to eight checkpoints of 0.3.0.
  No limit was set, since names with different periods look the same until they meet, and a wrong limit would delete their only common version.
  A second look built nothing, since the labels cannot decide it. `odd` 7, `even` 8 and `odd` 8, `even` 8 leave the same labels once the first call is deleted.
  If `odd` 9 and `even` 10 follow, only the second job needs `even` 8. The markers tell them apart, but the catalog could learn that only from a new stored field.

**Closed.** [Records now list their versions](../veloc-versions.md), which for old ones are read from their markers, so veloc-upgrade-turns-fill-store passes. veloc-upgrade-keeps-round-before-init checks that a round of 0.4.0 stays before any program has run.

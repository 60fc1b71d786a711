# The first round after an upgrade deleted a VeloC job's last whole one

Scripts: review/veloc-upgrade-deletes-last-round and review/veloc-upgrade-slow-name-first. A model that tested the clients found the first, and one that tested its fix found the second.

**How it showed.** Release 0.3.0 had left version 20 of three names. The upgraded job saved version 30 of two and crashed. No kept checkpoint then had one version of all three.

**Cause.** The catalog finds the ends of rounds by their labels, and those of 0.3.0 do not list what a checkpoint carries.

**Fix.** An earlier checkpoint of 0.3.0, or a rollback's copy with such a label, counts as having every name which has come so far. The newest of them is kept until a later round is whole.
The first version counted it only while some name still had its version, which lost it when a slow name was written first. That condition is gone.

**Tests.** The scripts and `TestTheLastWholeRoundOfAnEarlierReleaseIsKept`, which all failed before.

**Cost.** If two names never share a version, such a checkpoint is kept without need for as long as the job writes them.

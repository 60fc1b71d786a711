# The first round after an upgrade deleted a VeloC job's last whole one

Script: review/veloc-upgrade-deletes-last-round. A model that tested the clients found it.

**How it showed.** Release 0.3.0 had left version 20 of three names. The upgraded job saved version 30 of two and crashed. No kept checkpoint then had one version of all three.

**Cause.** The catalog finds the ends of rounds by their labels, and those of 0.3.0 do not list what a checkpoint carries.

**Fix.** While a checkpoint has a name at the step of an earlier one of 0.3.0, or of a rollback's copy with such a label, that one counts as having every name which has come so far. The newest of them is kept.

**Tests.** The script and `TestTheLastWholeRoundOfAnEarlierReleaseIsKept`, which both failed before.

**Cost.** If the names do not go in rounds, such a checkpoint may be kept without need, until no name has its version any more.

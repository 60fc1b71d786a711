# A pinned round of 0.3.0 is called not kept if its last call counts apart

Script: veloc-upgrade-pinned-log-last. A model that tested the VeloC fixes found it. 0.3.0 does the same.

**How it showed.** 0.3.0 saved `ocean` 20, `ice` 20 and `log` 2, and the operator pinned the last. The upgraded job went on to 50. Version 20 was then called not kept. Nothing is deleted.

**Cause.** `precedes_upgrade` needs a name that still has a marker of 0.3.0, and all have been written since.

**The fix that failed.** Without that condition the search [rolled back jobs whose names began after the upgrade](veloc-upgrade-later-names-roll-back.md).

**Closed.** [Records now list their versions](../veloc-versions.md), which for old ones are read from their markers.

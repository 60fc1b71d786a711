# An upgraded VeloC job cannot find its last round if its log counts from 1 again

Script: veloc-upgrade-log-counts-again. A model that tested [the search for 0.3.0's last round](veloc-upgrade-own-counter-last.md) found it. It failed before that search too.

**How it showed.** 0.3.0 left `ocean` 20, `ice` 20 and `log` 2. The upgraded job saved `ocean` 30 and `log` 1, and crashed. The restart is told that `ocean` 20 is not kept,
though `kedge list` has `log` 2 as the last version of all names. Nothing is deleted.

**Cause.** `precedes_upgrade` knows 0.3.0's last call by its name's first known version. A marker keeps the lowest version, not the one at the upgrade, so `log` 1 lowers it.

**Why it is open.** No fix was built. A marker has no room for the version at the upgrade without a change of format, and the rule that pins a name which is written again needs the lowest.
Taking any call of that name would widen a guess that has already [rolled a job back in vain](veloc-upgrade-later-names-roll-back.md).

**Closed.** [Records now list their versions](../veloc-versions.md), which for old ones are read from their markers.

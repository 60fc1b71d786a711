# A VeloC job that crashed in its first round after an upgrade could not restart

Script: veloc-first-round-after-upgrade. A model that tested the clients met it with random faults.

**How it showed.** Release 0.3.0 had left a whole round, 20. The next run crashed between `ocean` 30 and `ice` 30, and every restart was told that `ocean` 20 is not kept.

**Cause.** [The search for 0.3.0's last round](veloc-upgrade-mid-round.md) ran only if 0.3.0 had also written the name's newest version.

**Fix.** That condition is gone. It is enough that 0.3.0 left another name at the version, and the entries are still checked before the program gets any data.

**Tests.** The script, which failed before.

**Cost.** None beyond that of the search.

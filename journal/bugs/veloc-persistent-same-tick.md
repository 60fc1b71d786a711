# A VeloC link passed for whole though the next version had its file

Script: `veloc-persistent-same-tick.sh`. A model that tested the clients and connectors found it.

**How it showed.** With an empty store, both ranks restarted from version 2, and one read version 3.

**Cause.** A file counted as its link's unless it was strictly newer, and Kedge makes one version's link and the next one's file
within a tick.

**Fix.** A link is whole only if the path's note names that version, with one token on all ranks. For files with no note, a later
link to the same file also rules it out. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, which races, and `TestVeloCReadsTheLinksOfEarlierReleases`, which does not.

**Cost.** None beyond the notes'.

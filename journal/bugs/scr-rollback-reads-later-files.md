# A later SCR checkpoint passed for an edit of an earlier one

Script: `scr-rollback-reads-later-files.sh`. A model that tested the connectors found it.

**How it showed.** A job script archived the restart directory between two runs. Going back to step 3 then gave the ranks step 6,
under step 3's name.

**Cause.** `.kedge-placed` listed whole checkpoints, and dropped one only when a new file landed on an existing one. Once the
files had been moved away, nothing ever struck step 3 off.

**Fix.** The list is now a table by path, and a checkpoint enters its paths whether or not anything is there. The design is in
[last-writers.md](../last-writers.md).

**Tests.** The script, and `TestRandomHistoriesRestartFromOneCheckpoint`.

**Cost.** The file has a new format. The old one is still read.

# A crash in a restart erased the user's edit

Script: `scr-crash-erases-edit.sh`. A model that tested the connectors found it.

**How it showed.** A launch that had announced that it would read edited files was killed. The next one replaced them with Kedge's
copies.

**Cause.** Filling in missing files marked the whole checkpoint as being placed, and a cut-short placing was redone for every
file.

**Fix.** Only the files that will really move are marked, so an edited file keeps its entry throughout. The design is in
[last-writers.md](../last-writers.md).

**Tests.** The script, which kills the launch at each sync in turn.

**Cost.** None.

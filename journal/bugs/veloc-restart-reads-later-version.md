# An abandoned VeloC version passed for an edit

Script: `veloc-restart-reads-later-version.sh`. A model that tested the connectors found it.

**How it showed.** The job went back from 5 to 4 and crashed while saving the new 5. The restart from 4 read the old 5.

**Cause.** The old version's link was all that told its file from an edit, and it was removed first.

**Fix.** The path's note still names the old 5. A file from release 0.3.0 gets a note before its link goes. If a run is about to
replace a change that it did not read, it keeps a copy. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, `TestVeloCKeepsAChangeThatItDidNotRead` and `TestAKillAtEachFileCallLeavesOneCheckpoint`.

**Cost.** None beyond the notes'.

# A VeloC link led to a temporary file that was used again

Script: `veloc-link-to-temporary-file.sh`. A model that tested the connectors found it.

**How it showed.** After two crashes, one rank restarted from a version that had never been saved.

**Cause.** The version was linked to the temporary file before the rename, so as to be listed in time.

**Fix.** The note is written before the rename instead, and links lead only to original paths. Such a link from release 0.3.0 is
not followed. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, and `TestAKillAtEachFileCallLeavesOneCheckpoint`.

**Cost.** None beyond the notes'.

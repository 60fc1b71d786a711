# A copied VeloC run read the first job's file

Script: `veloc-copied-run-reads-other-job.sh`. A model that tested the connectors found it.

**How it showed.** A copy made at version 3 restarted with the first job's step 8.

**Cause.** The links in `persistent` are absolute, and a target that was newer than its link counted as an edit.

**Fix.** Each original path has a note of its last writer, with a token that the checkpoint holds too. Notes are named after the
way from `persistent` to the file, so a copy looks at its own files. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, and `TestRandomHistoriesRestartFromOneCheckpoint`.

**Cost.** Each flush writes two small synced files and one more link. The marker region's name gains the token.

**A regression.** The token made `kedge rehearse` call every VeloC program irreproducible, which `TestTheDropIns` showed. The
comparison now leaves it out.

**An attempt that failed.** Notes were first named after the absolute path. The script passed, but in a copy of a copy the note
from the first directory outlived the second one's writes. Three of fourteen random histories showed it.

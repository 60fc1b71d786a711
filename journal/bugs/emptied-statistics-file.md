# A model emptied its statistics file at each launch

Scripts: `emptied-statistics-file.sh` and `emptied-protected-output.sh`. A model that tried 0.4.0 with MITgcm found it.

**How it showed.** After one kill the file had 350 of its 660 lines, and the job reported success. As a protected output it made the restore fail, and the rows were gone by then.

**Cause.** The model begins the file anew before any restore is possible, and the only copy of the rows had that name.

**Closed.** `kedge run` [sets the outputs aside](../a-file-for-each-run.md#a-model-that-empties-its-file) before each launch, and `--output` serves library jobs.

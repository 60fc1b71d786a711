# An edited restart file was put back at its old length

Script: edited-watched-import-cut. A model that tested the operator's tools found it.

**How it showed.** A watched set was exported, edited so that a file grew, and imported with `--edited`. The program was given only as many bytes as the file had at the export, and finished with status 0.

**Cause.** The import keeps the set's record, and the watcher took each file's length from that.

**Fix.** After a restore, the watcher takes the lengths from the checkpoint's own list of files. It refuses the launch, before it has changed anything, if that list has a file that the record lacks, or the reverse.
An added file had been left out with no word.

**Tests.** The script, and `TestAnEditedExportIsPutBackWholeOrRefused`.

**Cost.** None.

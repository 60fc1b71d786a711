# An export that was cut short was imported

Script: import-truncated-export. A model that followed up the testers' leads found it.

**How it showed.** Half of a file was missing from a copied export. The import was durable, and the restore gave the short file with no error.

**Cause.** An export did not list its files, and the import ignored its total.

**Fix.** Each rank's directory has `contents.json`, with every file's size and checksum, and the import refuses any difference unless it is given `--edited`. Sizes alone would miss a copy tool that allocates first. An older export is checked against its total, except that of a watched set, whose total was taken before its records were rewritten; a short file of such a set fails at the restore.

Two leads were mended with it. The export now carries the label that SCR and VeloC choose checkpoints by, and a region's name that passes 255 bytes once it is escaped is split over directories.

**Test.** The script, and `TestAnExportIsImportedOnlyAsItWasWritten`.

**Cost.** Export and import each read the files once more. The export has one more file for each rank, and two more fields in its summary.

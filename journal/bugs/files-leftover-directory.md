# A new job started from an earlier job's directory

Script: files-leftover-directory. A model that tested the client libraries suspected it from reading the code, and the script then showed it.

**How it showed.** Two jobs with stores of their own ran the manual's loop in one directory, as they do on a node's disk. The second found the first's mark of the end, and exited with 0 and the first's result.

**Cause.** With no checkpoint, `kedge files restore` took any directory that had once been saved for the job's input.

**Fix.** The note beside the directory says when its files had last changed at that save or restore. If the job has no checkpoint, the note names another store, and a file is still that old, the restore stops, and names `--as-is`.
A directory that was emptied and filled again passes, and so does a copy, since their files are newer. The note alone would not do, since it outlives them.

A model that tested this found files-kept-input-refused: a directory that was cleaned of all but its input was refused too. So the note keeps the checksums of what the job
started from, and those files do not count.

A lead said that the same happens after `kedge reset`, and it did: ranks whose nodes had the old files went on from them, and any others began again. A note that names a checkpoint,
in a job that has none, now gets the same check whatever its store.

**Tests.** The two scripts and `TestFilesFromBeforeAResetAreNoInput`, each of which failed before its fix.

**Cost.** A job that is meant to go on in a new store or after a reset needs `--as-is` once, and so does one that keeps input which the last job copied in only after its restore. A restore walks the directory once more. The notes of earlier releases lack the time, and files that a job wrote after its last save look like input.

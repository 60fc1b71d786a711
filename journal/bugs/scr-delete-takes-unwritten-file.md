# `SCR_Delete` removed a file that the run never wrote

Script: `test/privileged/scr/scr-delete-takes-unwritten-file.sh`.

A model found it. The class is LOSS, and the trigger is unusual. The manual promises that `SCR_Delete` removes only files that this run wrote.

Each output routes `grid`, and writes it only if it is missing. The file is there from before the job. `SCR_Delete` of the first output succeeds and removes it, although the run never changed it, and the second output routed it too. No copy is kept.

The cause is that `output_finish` (client/scr/output.c) lists every routed path as deletable, even one that it has just found to be unchanged. Only older files below a routed directory are spared.

**Fix.** An output can delete only what it created or changed.

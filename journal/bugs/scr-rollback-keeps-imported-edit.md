# A rollback still gave an imported edit

Script: `test/privileged/scr/scr-rollback-keeps-imported-edit.sh`.

A model found it. The class is WRONG, and the trigger is plain use of `import --edited` and `rollback`. Kedge promises that a rollback brings back the old checkpoint's exact bytes.

The user exports a checkpoint, perturbs a file in the export so that its length changes, imports it and restarts once with no new checkpoint. The user then rolls back to the original. The restart reads the perturbed file. It says that the file "has changed", although only Kedge has ever written that path.

The cause is that an import keeps the dataset's token and its recorded sizes. Placing the imported file enters it in the table of writers under that token, with the original's size (`writer_for`, client/scr/writers.c). `examine` (client/scr/inspect.c:33) then takes it for the user's edit of the original.

**Fix.** What Kedge places has the checkpoint's own time, and so is [no edit](scr-cut-file-taken-for-edit.md).

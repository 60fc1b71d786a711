# `kedge files` saves a directory that its processes share, and refuses it only when the checkpoint is needed

Script: `test/privileged/files/files-shared-directory-refused-late.sh`.

A model found it. The class is PROMISE, and the trigger is an ordinary fault. Release 0.5.0 did not have it; 83fad7f2 brought it.

Kedge promises that a saved directory is restored, and a script that worked on 0.5.0 should go on working or get an early error.

A script runs `kedge files` under the launcher on one shared directory. The first restore and the save succeed. The restore after the first failure exits with 4, although all parts are alike. The message is clear, but comes late, and the job stands until the user changes the script.

`RestoreDir` in internal/ops/archive/files.go calls `stake` only if there is a checkpoint, and `SaveDir` never does.

**Fix.** Processes that share a directory compare hashes of their restored parts. If all are alike, the first puts its own in place, and otherwise none does. A refusal at the save would have stopped scripts that work. Only those that share pay for the hash, and they leave one small `.DIR.stake-*` directory until the next restore.

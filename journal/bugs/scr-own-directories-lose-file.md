# SCR ranks in different directories lost a file

Script: `test/privileged/scr/scr-own-directories-lose-file.sh`.

A model found it. The class is LOSS, and the trigger is plain use. Kedge promises that a saved checkpoint has every rank's data, and that a restore never mixes versions.

A coupled program runs its ice ranks in a subdirectory, with `SCR_PREFIX` unset. An ocean rank and an ice rank each route `restart` in their own directory. Every call succeeds in silence, and the checkpoint is listed as durable, but the ice's file is in no checkpoint and at no path. The next run restarts with the ocean at step 10, and the ice at its input of step 0.

The cause is that each rank takes its own working directory for the prefix (`read_prefix`, client/scr/scr.c:67), and nothing checks that they agree. Both files get the key `prefix/restart`, so they pass for one shared file. Only the lowest rank lists it (client/scr/gather.c:107), and `dataset_discard_staged` deletes the other's.

The real library's `scr_get_prefix` also takes each rank's own directory, and this program was not run against it. So a refusal in `SCR_Init` would be a sound fix, and the script accepts that.

**Fix.** Every rank takes the first one's prefix, so one key is one file. A checkpoint of an earlier release is still read by each rank's own. Refusing would have stopped programs whose names never collided.

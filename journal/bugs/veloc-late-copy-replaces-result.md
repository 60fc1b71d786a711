# `VELOC_Finalize` replaced a program's result

Script: `test/privileged/veloc/veloc-late-copy-replaces-result.sh`.

A model found it. The class is LOSS, and the trigger is plain use. Kedge promises to keep what is in the way of a routed file, and never to delete a file that it did not write.

A program routes `state.RANK` at steps 10 and 20, and `VELOC_Checkpoint_finished` says that step 20 is done. At step 25 it writes its result to that name by itself, and finalizes. The status is 0, the file holds step 20, and no file has the result.

The cause is that a copy whose original path exists is renamed into place only at the next checkpoint, wait or finalize (`persistent_settle`, client/veloc/persistent.c:176), however long ago it was saved. `keep_unread_change` (line 86) keeps a changed file only the first time that a run writes the name.

**Fix.** A file that has been written since the checkpoint's call stays in place. Any earlier change that the run has not read is kept, and not only the first.

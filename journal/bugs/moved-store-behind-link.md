# A store that was moved, with a link left behind, lost the nodes' saves

Script: `test/privileged/store/moved-store-behind-link.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS. The trigger is plain use: an allocation ends ahead of the store, and the user moves the store and leaves a symbolic link behind.

**Promise.** Promises 1 and 4 say that a restore takes the newest saved checkpoint. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks.

**How it shows.** Both nodes have step 30, and the store has step 10. After `mv store larger/store; ln -s larger/store store`, the agents start with the same `--store`, the job resumes from step 10, and the status is OK. With no link, the agents refuse and say how to go on.

**Cause.** The location is the real path, so the nodes look in a new directory. `Origin.isGone` in internal/store/setup/orphans.go opens the old path, follows the link, finds the same identity there, and takes the store for a copy of itself.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Count the old store as gone if its path now leads to the present location, by `Location` or `os.SameFile`. The latter also covers a bind mount.

**Fix.** An old path that leads to the present store is no original, so the agents refuse as after any move. That covers a bind mount too.

**Test.** The script, which failed before the fix.

**Cost.** None.

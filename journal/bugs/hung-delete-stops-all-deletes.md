# One deletion that hung stopped all others

Script: `hung-delete-stops-all-deletes`. A model found it.

**How it showed.** The deletion of one file hung. No checkpoint was deleted after that, so the store grew with each drain, while the status was OK.

**Cause.** A sweep took the directories in turn under one time limit, and so spent each minute on the same one.

**Fix.** Each directory has 10 s of silence. One that hangs is named in an `undeleted` event, and is left out for a minute, and then for twice as long each time, since every try may leave a thread behind.

**Test.** The script.

**Cost.** If a dead server has a file of every checkpoint, each costs a sweep 10 s for each try.

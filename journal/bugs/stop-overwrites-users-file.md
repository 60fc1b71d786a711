# A stop before the first checkpoint overwrites the user's file called `stopped` in the store's directory

Script: `test/privileged/launch/stop-overwrites-users-file.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS. The trigger is unusual: the store is the directory of the run, and the file came after `kedge init`, or release 0.5.0 made the store.

**Promise.** Promise 8 says that Kedge never deletes a file that it did not write.

**How it shows.** After `kedge halt`, the file holds a line of JSON in place of the user's text. Nothing is said.

**Cause.** `RecordStop` in internal/launch/firststart/stop.go writes that name without a look. Only `kedge init` checks that the name is free. See also watch-overwrites-users-input.

**Release 0.5.0.** It does not have the bug, since the name is new.

**Fix.** The file is `.kedge-stopped`, and [the watcher's](watch-overwrites-users-input.md) was renamed too. No release wrote the other name, so nothing reads it.

**Test.** The script, which failed before the fix.

**Cost.** None.

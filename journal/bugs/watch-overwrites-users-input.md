# A watched job overwrites the user's file called `input` in the store's directory

Script: `test/privileged/watch/watch-overwrites-users-input.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS, and a regression. The trigger is plain use, for a user whose store is the directory of the run: either release 0.5.0 made it with `kedge init .`, or the file came after `kedge init`.

**Promise.** Promise 8 says that Kedge never deletes a file that it did not write. The changelog says that what earlier releases stored still opens.

**How it shows.** A watched job with no checkpoint gives 70, calls "the store's file input" damaged, and advises `--start-from none`. With that flag, the user's settings are replaced by a note of Kedge's before the model starts, and the status is 0. If the file holds a JSON object, it is replaced at once, with no word. If `input` is a directory, the job can never start.

**Cause.** `recordInput` in internal/launch/watched/input.go writes and deletes the name `input` at the top of the store. Only `kedge init` of the new release checks that it is free.

**Release 0.5.0.** It does not have the bug, since the name is new.

**Fix.** The file is `.kedge-input`. No release wrote the other name, so nothing reads it.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** The other new names of the watcher, the outputs and the drop-ins have `kedge` in them, or lie in a directory that has.

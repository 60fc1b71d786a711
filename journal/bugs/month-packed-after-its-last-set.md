# A month that is packed after its last set is not brought back

Script: `test/e2e/watch/month-packed-after-its-last-set.sh`. A model found it, as a tester.
`test/e2e/watch/hidden-month-packed-after-its-set.sh` does the same after the loss of a node.

**How it shows.** The set of step 4 ends a month, and the model packs that month as step 5 begins. It is killed at step 6. The resumed model opens the month's file to append, which makes an empty one, and packs that over the archive. All its rows are then in no file, and the status is 0. It takes one kill in the interval after a month's end, and 0.6.0 does the same.

**Cause.** `rotations.keep` copies a departed file only for the sets that it has a later record than. The month has none, so the set is saved without it.

**The fix.** A numbered file of a pattern with a wildcard now counts for a set that came between its last record and its leaving, once the program has begun another name of that series after the set. The file's change time says when it left. A program that packs in the set's own step then finds an unpacked month beside its archive after a resume, which loses nothing. So may one that packs just before the set, within one tick of the clock or while the name is hidden. [One name for every month](fixed-name-packed-after-its-last-set.md) has a fix of its own.

**Why no rule fits all.** Three programs leave the same files. One packs and then writes the set. One writes the set and packs in the same step. The third packs at the next step, and only it does so again when it resumes.

| Way | Why not |
|---|---|
| Always put the file back | The first two would never pack it again. With a fixed name, the month's rows would come again in the next month. |
| Compare the time of the move with the set's | It tells only the first from the others, and not within one tick of the clock. |
| Save no such set | A model with monthly sets would never save. |
| Put it back on trial, and launch again without it if the program goes on past it | This may work, as `--output-again cut` does. It needs a new field in the record, and a rule for a program that packs some steps later. It was not built. |
| Ask the user, with a flag | It is sound, and would stop the first two programs once. It was not built. |

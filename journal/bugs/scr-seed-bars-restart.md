# An SCR job can never restart, if a routed directory has routed files in it

Script: `test/privileged/scr/scr-seed-bars-restart.sh`.

**Found by** a model, as a tester.

**Class:** CRASH. The trigger is plain use, with no fault. The saved work cannot be resumed.

**Promise:** Promises 3 and 4 say that a restore takes the newest whole checkpoint, and an SCR program is to need only relinking.

**How it shows:** A dataset is both a checkpoint and an output, and always lies in `restart/`. Rank 0 routes that directory for its index, and each rank then routes `restart/state.RANK`. The job takes three checkpoints, and ends with 0. Each later `SCR_Init` fails with "set the mode of .../.kedge-new/.../state.0: No such file or directory". Four tries in a row failed alike. If rank 0 keeps its own file elsewhere, the restart works, but falsely says that `state.1` was edited.

**Cause:** `seed` in client/scr/seed.c copies the old state files into the routed directory, so the dataset lists each key twice, with different bytes. At the restart `dataset_publish` begins a copy for one entry of a key. `finish_copies` goes by the hash of the key, and so also finishes the other entry, for which nothing is staged.

**Release 0.5.0:** It does not have this bug. Both ranks start at step 3.

**Fix.** [Each path is listed once](scr-seed-saves-old-step.md).

**Test.** The script, which failed before the fix.

**Cost.** See there.

**Elsewhere.** No release seeded a dataset, so no stored checkpoint has a key twice for this reason.

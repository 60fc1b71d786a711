# An SCR restart gives the files of the step before, if a routed directory has routed files in it

Script: `test/privileged/scr/scr-seed-saves-old-step.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is ordinary: the restart directory is purged, or the job moves to a place that lacks it. The bad checkpoint is made in plain use.

**Promise:** Promise 3 says that a restore gives every rank the exact bytes of the checkpoint call, or an error.

**How it shows:** A dataset is both a checkpoint and an output, and always lies in `restart/`. Each rank routes and writes `restart/state.RANK`. Rank 0 then routes `restart`, and writes an index there. After three checkpoints the directory is removed. The restart from `step.3` succeeds, and both ranks read the state of step 2.

**Cause:** `seed` in client/scr/seed.c fills the routed directory with a copy of the last one, which has the old `state.0` and `state.1`. `list_files` in gather.c lists those beside the new ones, so the dataset has each key twice. `hand_to_kedge` writes both to one name on rank 0, where the old one wins, so no copy of the new `state.0` is saved. `dataset_publish` puts the old `state.1` over the new one.

**Release 0.5.0:** It does not have this bug. Both ranks start at step 3.

**Fix.** When a seeded dataset with a directory is gathered, the ranks share what each has staged for each path. A copy that was only seeded gives way to a file that was written, or that a deeper route has. A path that two routes have both written makes the dataset invalid.

**Test.** The script, which failed before the fix.

**Cost.** Each rank holds 24 bytes for each of such a dataset's files while it is gathered (reasoned).

**Elsewhere.** The rule also covers links, files beside a routed one, and one routed directory in another. It mends [the failed restart](scr-seed-bars-restart.md) too.

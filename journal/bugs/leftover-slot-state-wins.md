# An earlier run's state in another slot was saved with each set, and the job resumed from it

Script: `leftover-slot-state-wins`. A model that tested the last fixes of `--watch` found it. Status 0 and a wrong result after one crash. **A regression of b6083633: the commit before it and 0.3.0 are exact.** 3 of 3 runs; CONTROL=1 passes.

**How it showed.** Under `--watch 'ckpt{slot}'` a job writes `state.STEP` into A and B. It starts from nothing, and after a restore takes the highest step that it finds. A trial had left `ckptC/state.90`.
The checkpoint of step 5 had that file, the relaunch began at step 90, and the job ended with 0 and the trial's result. Kedge had said at the first launch to remove an earlier run's files to start over, so the user is partly at fault. A script that reads only `$KEDGE_RESTORED_SET` is safe.

**Promise.** Killing never costs a right answer; a restore "moves newer and partial sets" aside.

**Cause.** `stillStanding` (watched/standing.go) holds that no unchanged file can be newer than the set, and leaves out only names that the set has. A state with its step in its name has none of those.

**Fix.** Another slot's file is left out if its name differs only in its numbers from one that the launch wrote for the set. At first only the files that were heard of for the set counted,
and the script still failed in every run. The changed files that are found only in the set's directory now count too.

**Tests.** The script and `TestWhatOtherSlotsAddToASet`, which fail without the fix.

**Cost.** Settings whose name differs from a written file's only in its numbers are moved aside from the other slots, as in 0.3.0.
An earlier run's state with a wholly different name cannot be told from settings, and is still saved.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `leftover-slot-state-wins`.

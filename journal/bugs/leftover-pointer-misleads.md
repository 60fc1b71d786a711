# An earlier run's pointer stayed, and the job could not resume

Script: `leftover-pointer-misleads`. A model that tested the last fixes of `--watch` found it. Rank 3: one crash, at any time. **A regression of 17eba788: the commit before it and 0.3.0 are exact.** 3 of 3 runs; CONTROL=1 passes.

**How it showed.** A job on two ranks continues a spin-up that left `rpointer.0` to `rpointer.2`, under `--watch 'restart.{step}' --watch 'rpointer.*'`. Its script starts from the oldest step that a pointer names.
After a crash the checkpoint of step 12 had `rpointer.2`, which names step 10. The program began there, and Kedge gave up with 70: "the job was given a later set, but wrote restart.11".
The pointer is in the checkpoint, so a restore puts it back if the user removes it.

**Promise.** Killing may cost time only; a pattern with no label "names the newest set". The script would also go wrong without Kedge. It is the pointers' twin of `slot-input-in-other-layout`, for which the same rule was not landed.

**Cause.** `stillStanding` (watched/standing.go) saves any unchanged pointer, also one that names an earlier set.

**Fix and cost.** Those of `lagging-pointer-saved-old`.

**Test.** The script, which fails without the fix.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `leftover-pointer-misleads`.

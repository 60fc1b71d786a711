# `SCR_Finalize` cut a finished job's output back

Script: `test/privileged/scr/scr-finalize-drops-rows.sh`.

A model found it. The class is WRONG, and the trigger is plain use, with no fault. Kedge promises that `kedge run --output` puts the whole output in place when the job ends.

An SCR program runs with `SCR_CACHE_BYPASS=0`, as the manual advises. It saves at steps 5 and 10, and ends at step 13. The status is 0, and the output has only rows 1 to 10. The others are in a cut, of which nothing is said. The log says "resumed from checkpoint" as the job ends.

The cause is that `restart_publish_newest` (client/scr/restart.c:243) makes a full `kedge_restore` only to copy the checkpoint to its own paths, and every restore rewinds the outputs. By the code, a bare `SCR_Have_restart` in the middle of a run does the same, through `offer_again`.

**Fix.** The core has `kedge_reread`, a restore that leaves the outputs alone. `SCR_Finalize` uses it, and so does `SCR_Have_restart` within a run. If the program then starts that restart, the checkpoint is restored a second time, for real.

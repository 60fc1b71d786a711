# SCR_Have_restart offered a checkpoint only once

Scripts: scr-restart-in-run and scr-restart-twice. A model that tested the client libraries found them.

**How it showed.** A program that went back to its newest checkpoint within a run was told that there was none, started over, and pushed out its saved work.
So was the second of two components that each read in a restart phase of their own. Both ended with status 0.

**Cause.** The offer ended with the first completed restart or the first checkpoint. SCR 3.1 looks for the newest checkpoint at each call, as `SCR_Have_restart` in its `src/scr.c` shows.

**Fix.** A call after that restores the newest checkpoint and offers it, by the same code as the first. A run that has already continued the job's work need not take the offer.
One that rejects it is like any other that has failed to restart. Files that only `SCR_CURRENT` names are offered again until the run has a checkpoint.

**Tests.** The scripts, and the scenario `restart_within_a_run` of `TestSCR` under six settings. `restart_from_day_three` had demanded the wrong answer, and now demands the offer.

**Cost.** Each such call is a restore. A program that restarts for as long as something is offered no longer leaves that loop, as with SCR 3.1.

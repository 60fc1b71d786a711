# A helper's SIGUSR1 keeps a job from finishing

Script: `test/privileged/launch/warned-helper-bars-finish.sh`. A model found it by reading, and another showed it on the real programs.

**How it shows.** A finished job exits with 75 if its script ends a helper's Slurm step with SIGUSR1. Use SIGTERM.

**Cause.** The escort reports a signal to any step. It is a regression, from 963ce348.

**Attempt, undone.** The agent counted the escort's reports apart. A script's library job went only by its ranks' word, and the escort's witness stayed so that they could read it. This script and the other signals' scripts passed. But under `proctrack/pgid` a signalled step then took 63 s to end, with "Unable to destroy container", and the next job did not start. The witness that stayed is the likely cause. Whether one that gets no signal does the same today was not run.

The hang under `proctrack/pgid` was later seen once without that fix too, so the fix may have been blamed wrongly.

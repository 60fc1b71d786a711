# A look at an old plot had an SCR run's checkpoints refused

Script: `test/e2e/scr/scr-viewed-plot-stops-checkpoints.sh`, which failed before the fix. A model that tested a fix found this regression, which no release has.

**How it shows.** A model restarts by `SCR_Current`, and the user copies an old plot on its node. All of that run's checkpoints were refused.

**Cause.** Such a restart has no end, so any read of an inherited file before the first checkpoint counted.

**Fix.** That refusal came after the work. The run now saves, prints the message, and pins the checkpoint before.

**Cost.** Such a program that does read stale files goes on with them, as under the real library.

# A signal to the model alone finished its leg

Script: `test/e2e/workflow/signalled-rank-finishes-leg.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A model got SIGTERM, took a last checkpoint and exited with 0. The leg was recorded as finished at step 8 of 3,000.

**Cause.** Kedge had only the exit status and a later step to go by.

**Fix.** With `--last-step`, a leg finishes only at that step, which `last-step-ends-leg.sh` shows. A leg that was recorded too early goes on once it is given the flag. Without the flag the bug is open: [a leg finishes on evidence](../leg-evidence.md) has the proof and the options.

**Cost.** The user must know the leg's last step.

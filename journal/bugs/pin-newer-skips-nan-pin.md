# `--pin-newer` left a pin that Kedge could release

Script: `test/privileged/copies/pin-newer-skips-nan-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `rollback --pin-newer` and a return to the newer line, a later NaN releases a pin that the command had covered, and that checkpoint is deleted.

**Cause.** It passed by whatever was pinned, even if only for NaNs.

**Fix.** `kedge pin`, `--pin-newer`, its pins of checkpoints that turn up later, and a program's holds all get their note from one function, which makes the pin the user's.

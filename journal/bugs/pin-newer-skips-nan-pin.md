# pin-newer-skips-nan-pin

Script: `test/privileged/copies/pin-newer-skips-nan-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `rollback --pin-newer` and a return to the newer line, a later NaN releases a pin that the command had covered, and that checkpoint is deleted.

**Cause,** by the finder's reading. control/catalog/rollback.go:74 passes by whatever is pinned, though the pin is releasable.

**Fix.** None has been tried yet, and the script is expected to fail.

# failed-unpin-destroys-pin

Script: `test/privileged/copies/failed-unpin-destroys-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge unpin` of an undrained pin times out, since the log cannot be written or the epoch ends. In the next epoch the checkpoint is still pinned, but its copies are gone. `drain --wait` and `clean` exit with 7 until it is unpinned again.

**Cause,** by the finder's reading. Retention goes by `Next.Pins` (internal/control/catalog/pins.go:10, retain.go:108), so nodes drop copies before the store log has the unpin. Only a reset waits for the log (internal/control/coordinator/collect/collect.go:66).

**Fix.** None has been tried yet, and the script is expected to fail.

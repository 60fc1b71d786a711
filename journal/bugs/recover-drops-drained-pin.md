# A pin that was drained after a backup is deleted once that backup is put back

Script: `test/privileged/store/recover-drops-drained-pin.sh`.

**Found by** a model that tested a fix.

The class is LOSS. The trigger is unusual: a snapshot of the store is put back, and the job saved nothing between the snapshot and its end.

docs/operate.md says that `kedge recover` "pins each whole checkpoint, and the later work that the nodes bring". Promise 8 keeps every pin.

It is recover-drops-operators-pin with one more command. Steps 30 and 40 are saved when the snapshot is taken. The operator pins step 30, and runs `kedge drain --wait`, as the answer to the pin advises. The snapshot is put back and recovered. The nodes bring both steps whole, only step 40 is pinned, and step 30 is deleted at the next save, in silence. Without the drain, the pin survives.

The cause is `UndrainedPins` in internal/control/catalog/pins.go. It leaves out a checkpoint that is in the store, so the nodes forget the pin while they still have its record and copies.

It is no regression. The fix in a12e3685 does not cover it.

**Fix.** Once the nodes have word of a pin, they keep it for as long as they have its copies.

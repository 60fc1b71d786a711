# Behind a lagging store, each pin now makes the job skip its calls for more than a drain's time

Script: `test/privileged/copies/pin-read-back-skips-saves.sh`.

A model found it, on the real programs. The class is PROMISE. The trigger is plain use: one pin, and a store that lags. 0.5.0 did not have it; [the gate](../one-gate.md) brought it.

The promise is that the job goes on saving while the drain lags, on 8 states of disk. The nodes here have nine, and the default `--keep`.

Two calls after the pin is durable, calls are skipped with "no room in disk": 8 of the next 10 in the script. 0.5.0 skips none. For 80 TB a drain takes 33 minutes, so by reasoning the job would save next to nothing for that long or longer after each pin.

The cause is in internal/control/coordinator/collect/gate.go and storework/proof.go. The pin keeps its room until it is read back, while the next drain starts at once, holds another checkpoint and takes half the store's slots. With the last two that makes four, so no new one fits. Reading the pin back before the next drain starts would need no more room than its drain did.

**Fix.** It is that of [outage-after-pin-stops-saves](outage-after-pin-stops-saves.md).

**Cost.** On disks of eight states, nothing becomes durable while a pin is read back.

# The nodes gave up the good copies of a rotten pin

Script: `test/privileged/copies/rot-passes-look-for-room.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A byte of a pin rots in the store. The nodes run short of room, and give up its good copies.

**Cause.** The look before a shortage reads no data.

**Fix.** A pin is read back first. Copies of a kept checkpoint go only with a proof, whatever the reason for which they go. See [one-gate.md](../one-gate.md), which has the cost.

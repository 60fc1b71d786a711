# The nodes gave up a pin's copies although the look had failed

Script: `test/privileged/copies/purge-then-outage-for-room.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The same for a pin's file that was purged just before an outage. See [rot-passes-look-for-room](rot-passes-look-for-room.md).

**Cause.** So that saves could go on, any durable checkpoint but the newest went unlooked in an outage.

**Fix.** A pin never does. Copies of a kept checkpoint go only with a proof, whatever the reason for which they go. See [one-gate.md](../one-gate.md), which has the cost.

**Cost.** If pins fill the disks during an outage, calls are skipped.

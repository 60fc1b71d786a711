# The old nodes were released with the last copies of a purged pin

Script: `test/privileged/copies/donors-released-unlooked.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A pin's file is purged shortly before a hand-over. Both old nodes have it, and are released. The pin is lost.

**Cause.** The hand-over trusted the word "durable".

**Fix.** Copies of a kept checkpoint go only with a proof, whatever the reason for which they go. See [one-gate.md](../one-gate.md), which has the cost.

# A lossy node in a large rack was never sounded

Script: `test/privileged/stalls/lossy-node-in-large-rack.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With racks of 14, 1, 1 and 1, a node that loses 15% is not called sick, and slows every save beside two idle spares.

**Cause.** All peers were in other racks, and each takes eight at most.

**Fix.** A node of a large rack that lacks peers gets them in its own. Those paths do not count towards a verdict on the rack, or they would hide a lossy uplink.

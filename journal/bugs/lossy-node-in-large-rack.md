# lossy-node-in-large-rack

Script: `test/privileged/stalls/lossy-node-in-large-rack.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With racks of 14, 1, 1 and 1, a node that loses 15% is not called sick, and slows every save beside two idle spares.

**Cause,** by the finder's reading. With eight peers a node, much of a large rack has no soundings (control/placement/mesh.go:22).

**Fix.** None has been tried yet, and the script is expected to fail.

# cut-off-allocation-saves

Script: `test/privileged/copies/cut-off-allocation-saves.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Old nodes without the store wake after their successor has ended. Their run is told of three saves, with IDs below a durable one.

**Cause,** by the finder's reading. control/coordinator/witness/confirm.go:93; only a running successor tells them (control/cluster/replaced.go:23).

**Fix.** None has been tried yet, and the script is expected to fail.

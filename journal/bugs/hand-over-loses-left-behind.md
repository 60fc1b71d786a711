# hand-over-loses-left-behind

Script: `test/privileged/copies/hand-over-loses-left-behind.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a rollback, `kedge list` shows what it left as saved and kept. A `--take-over` with no fault releases the old nodes, those checkpoints become lost, and the rollback cannot be undone.

**Cause,** by the finder's reading. control/coordinator/handover/donors.go:89: `atStake` leaves out whatever is passed over and not pinned. So does `OnNodesOnly` in control/catalog/handover.go.

**Fix.** None has been tried yet, and the script is expected to fail.

# hand-over-omits-owed

Script: `test/privileged/copies/hand-over-omits-owed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A rollback is undone while the rule's checkpoints wait for a slow store. A `--take-over` with no fault then loses six of the seven, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/handover/donors.go:89 and `OnNodesOnly` in control/catalog/handover.go go by `PassedOver`, and not by `Abandoned`.

**Fix.** None has been tried yet, and the script is expected to fail.

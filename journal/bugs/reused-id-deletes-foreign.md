# reused-id-deletes-foreign

Script: `test/privileged/store/reused-id-deletes-foreign.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a backup, then a rollback with no agents).

**How it showed.** The rollback gets the ID of the nodes' pin of step 9000, which is deleted with no word. It takes no other nodes.

**Cause,** by the finder's reading. control/epoch/claim.go:103; control/catalog/checkpoints.go:84.

**Fix.** None has been tried yet, and the script is expected to fail.

# A rollback on a backup got the ID of the nodes' pin

Script: `test/privileged/store/reused-id-deletes-foreign.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a backup, then a rollback with no agents).

**How it showed.** The rollback gets the ID of the nodes' pin of step 9000, which is deleted with no word. It takes no other nodes.

**Cause,** by the finder's reading. control/epoch/claim.go:103; control/catalog/checkpoints.go:84.

**Fix.** `kedge recover` claims an epoch above the minutes since 2026.

**Test.** The script, which fails on 0.5.0.

**Cost.** IDs have 15 digits from then on.

**Elsewhere.** An ID can still come again if nobody runs `kedge recover`, or if the lost history had outrun the clock. See [What `kedge recover` assumes](../recover-doubts-history.md).

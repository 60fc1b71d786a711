# IDs came again after a backup

Script: `test/privileged/store/backup-repeats-ids.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After 3000000001, the next ID is 2000000001, which a durable checkpoint had.

**Cause,** by the finder's reading. control/epoch/claim.go:103.

**Fix.** `kedge recover` claims an epoch above the minutes since 2026.

**Test.** The script, which fails on 0.5.0.

**Cost.** IDs have 15 digits from then on.

**Elsewhere.** An ID can still come again if nobody runs `kedge recover`, or if the lost history had outrun the clock. See [What `kedge recover` assumes](../recover-doubts-history.md).

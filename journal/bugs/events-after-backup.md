# `kedge events --after` missed an epoch whose number came again

Script: `test/privileged/store/events-after-backup.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `events --after` prints nothing of a new allocation, and no gap.

**Cause,** by the finder's reading. ops/console/events.go:33.

**Fix.** `kedge recover` claims an epoch above the minutes since 2026.

**Test.** The script, which fails on 0.5.0.

**Cost.** IDs have 15 digits from then on.

**Elsewhere.** An ID can still come again if nobody runs `kedge recover`, or if the lost history had outrun the clock. See [What `kedge recover` assumes](../recover-doubts-history.md).

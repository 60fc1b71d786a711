# A backup that was copied over hid a pin with the same ID

Script: `test/privileged/store/same-id-unlisted.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A backup with a longer log is copied over. The store's own pin of step 9000 is unlisted, and the job resumes from step 40. `recover` names its directory.

**Cause,** by the finder's reading. control/epoch/salvage.go:179.

**Fix.** `kedge recover` claims an epoch above the minutes since 2026.

**Test.** The script, which fails on 0.5.0.

**Cost.** IDs have 15 digits from then on.

**Elsewhere.** An ID can still come again if nobody runs `kedge recover`, or if the lost history had outrun the clock. See [What `kedge recover` assumes](../recover-doubts-history.md).

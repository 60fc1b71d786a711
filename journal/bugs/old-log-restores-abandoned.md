# An old log hid a durable rollback

Script: `test/privileged/store/old-log-restores-abandoned.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `recover` sees nothing amiss, and the job resumes from what a durable rollback had abandoned.

**Cause,** by the finder's reading. control/epoch/salvage.go:189.

**Fix.** `ledger.Match` also looks into the directories that the log names, for a manifest that is later than the log. This replaces `passOverAbandoned`.

**Test.** The script, which fails on 0.5.0.

**Cost.** One listing for each kept checkpoint, 64 at a time, at each claim and each read of the store without agents.

**Elsewhere.** See [One view of a store](../one-view-of-a-store.md).

# A restarted agent led a running cluster onto a backup

Tests: `test/e2e/backup/restarted-agent-claims-backup.sh`, and `TestAnAgentFollowsNoClaimOnABackup` in `internal/control/epoch`. A model found it in release 0.7.0.

**How it showed.** A running job's store was replaced by a backup, and one agent was restarted. It claimed the backup, and all others followed. The backup's checkpoint was deleted, and a durable pin was neither listed nor missed.

**Cause.** Agents took any log with a later epoch for a rebuilt one, and a claim's epoch is later by the clock alone.

**Fix.** An agent follows only a log that lists the epoch that it was in, or that `kedge recover` has rebuilt since. The backup's claim often gets the very number of the entry that the agent knows, so it reads that entry again after each time with a leader. That alone left the restarted agent serving the backup by itself, where it drained its own copies and let `kedge drain --wait` succeed. So an epoch whose nodes' disks tell of one that the log lacks now also waits for half of `--nodes`.

**Cost.** The claim still fences the running cluster, so saves stop until its agents are restarted or the store is put back. The backup gets that claim's log entry and lease, and may get the bundles of a drain that began before the leader saw the change, with no manifest. A restarted diskless agent has nothing that tells of the other epoch, so it serves the backup alone, but nobody follows it.

**What the fix broke.** The CI's `upgrade-moves-rank-from-files` hung. An agent had looked at an epoch of release 0.3.0, which the next claim lists by its number and not by its nonce, and so took that claim for a backup's. Such an epoch is now matched by its number, and `TestAClaimDescendsFromAnEpochThatAnOldReleaseDidNotList` holds that.

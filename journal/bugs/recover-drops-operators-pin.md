# After a backup and `kedge recover`, a user's pin that the nodes bring is deleted

Script: `test/privileged/store/recover-drops-operators-pin.sh`.

A model found it, on the real programs. The class is LOSS. The trigger is narrow: a `kedge pin` of an undrained checkpoint that is not the newest, after the backup and after the allocation's last save. 0.5.0 loses it too. By the code, c3b9313b closed it and d21b35f6 opened it again.

The promise (operate.md) is that recover "pins each whole checkpoint, and the later work that the nodes bring". The command itself prints "a backup cannot show what was pinned after it, so all is pinned now".

The nodes bring steps 30 and 40, whole. Only step 40 is pinned, and the user's step 30 is deleted in silence.

The cause is `more = proven` in PinForeign, internal/control/catalog/fork.go. A pin with no later save leaves no foreign record, so lostHistory is false. The nodes could keep the number of the last log entry that they heard of, which would prove the loss.

**What was tried.** Pinning all that the nodes bring, which [stopped the saves](recover-for-nodes-stops-saves.md) of a job that had only lost nodes. The store and the nodes' disks look alike in both cases.

**Fix.** The two no longer look alike. The nodes keep the IDs of the pins that the store lacks, beside their other notices, and `kedge pin` waits a moment for most of the disks that have the checkpoint's record. A later epoch pins those again, unless its log has an unpin. That needs no `kedge recover`.

An ID counts only once its record is there, so a stale list cannot add a pin that would be missing for ever. To keep the number of the last log entry instead was weighed, but every node would then write for every entry.

**Cost.** One small write on each node at such a pin, and one when its copies go.

# `kedge recover` for lost nodes pins all that the others hold, and saves then stop behind a lagging store

Script: `test/privileged/store/recover-for-nodes-stops-saves.sh`.



A model found it, on the real programs. The class is PROMISE. The trigger is an ordinary fault: a rack with most of the nodes is lost, and the operator runs `kedge recover` after the allocation has ended. 0.5.0 did not have it; c3b9313b brought it.



The promise is that the job goes on saving after a lost rack, and while the drain lags. The nodes have the default `--keep`, and nine states of disk where memory.md asks for eight.



After the restore, two calls are saved, and the rest time out. Room can come only once a pin is drained and read back. With the surviving agents running during the command, nothing is pinned and all is well.



The cause is that `Recover` in internal/ops/console/recover.go takes any use with no leader for a backup. `PinForeign` in internal/control/catalog/fork.go then pins every undrained checkpoint that the nodes bring, and they fill the disks. The help still offers the command for lost nodes, and does not say that agents must be running for that.

**Fix.** Leaders pin all that the nodes bring only if the log or a foreign record shows that history was lost. Otherwise they pin the newest, which the drain would hold anyway.

**Test.** The script, which failed before the fix.

**Cost.** A pin can still be lost in one case: it was set after a whole backup, on an older checkpoint that the backup lacks, and the nodes have no later work. After a real loss, saves can still wait for the pins' drains.

**Elsewhere.** Pins of checkpoints in the store take no room for a drain.

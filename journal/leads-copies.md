# Leads about copies

These were suspected, with no script. This is what became of each.

| Lead | Outcome |
|---|---|
| A job that polls starves a pin's read-back. | Shown and fixed: `polls-starve-read-back`. |
| A lease that gives `EIO` counts as standing still. | Shown and fixed: `unread-lease-admits-rival`. |
| Diskless donors are released before a pin is read back. | Shown and fixed: `diskless-donors-released-unread`. |
| A repeated run ID misleads more than the pins for NaNs. | Shown and fixed: `same-run-id-fills-disks`. By reading, copies whose record is away can still pass for the new run's own, and go if that ends without a save. |
| A checkpoint that was passed over goes for room. | Left, by reading. It goes only if no drain can free room, and retention deletes it anyway once the job has saved `--keep` times. To keep it would stop the job for good. |
| The earlier calls of a VeloC round go for room. | Left, by reading. The newest checkpoint carries their versions, so no data goes. |
| Calls that are skipped because kept checkpoints fill every disk make healthy nodes sick. | Seen in the status of `unlisted-directory-starves-drains`. What `kedge run` then does was not tried. |
| A new leader whose clock is ahead cuts a restore's wait short. | Not tried, since one machine has one wall clock. By reading, it takes a run that has outlived its epoch, and then a change of leader. |
| Two volumes of one array count as two domains; ZFS; disks that reorder writes. | Not tried, since none was at hand. |
| After a backup, a later rollback is listed as lost, and nobody is asked. | Shown and fixed: `backup-forgets-rollback`. |
| With no agents, `kedge list` calls a purged pin durable, and `kedge pin` accepts it. | Shown and fixed: `purged-pin-listed-without-agents`. |
| Repair can fill a new node's disk with parts of checkpoints that are not whole. | Seen by a tester, and not tried. By reading, it does so only while their other holders may return. |
| `kedge recover` once listed a pin from a backup that was taken under load as lost. | Not tried. |

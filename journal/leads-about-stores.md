# Leads about stores

These were suspected, with no script. This is what became of each. "Run" means that a model tried it on the real programs.

| Lead | Outcome |
|---|---|
| On BeeGFS, a power cut undoes a confirmed command. | Run with a stand-in for the cut, shown and fixed: `unsynced-pin-confirmed`. |
| Lustre may not make a name durable. | Not run, since it was not at hand. |
| Links that are not exclusive between mounts pass the probe. | Not run again. [One node cannot see that](making-a-store.md), and the one file system that is known for it is refused by its type. |
| IDs come again after a backup with no `kedge recover`. | Run and shown. [Fixed once time has passed](epochs-and-the-clock.md), and otherwise open: `backup-at-once-repeats-ids`. |
| `kedge events --after` cannot tell that an epoch's number has come again. | Not run. It takes that same open bug. |
| A pin that is unpinned, backed up and pinned again is lost. | Run, shown and fixed: `backup-undoes-second-pin`. |
| With no agents, a purged pin is listed as durable. | Run, shown and fixed: `purged-pin-listed-without-agents`. |
| A store that is over its quota by more than the reserve takes no entry, and MinIO lets a bucket get there. | Both were run, and show. Open: `s3-quota-bars-unpin`. |
| A versioned bucket gets ever slower. | Run, shown and fixed by a refusal: `s3-versioned-bucket`. |
| A throttled lease misleads commands. | Run, with writes and then reads of the lease refused under a running job. It did not show. `kedge rekey` refused both times. With reads refused, a pin and `kedge recover` failed with 8, and the list said that it was from the store alone. The epoch stayed, and the job saved on. |
| A log entry that is torn before its copy is written needs `kedge recover`. | Run. The agents name that command, and it keeps all checkpoints. That stays so. An entry is synced before it has its name, so a torn one was whole once, and may have been acted on. |
| With the newest log entry and its copy deleted, nothing becomes durable. | Run. Saves go on, and the status says to restart the agents. That stays so, since it looks like an old backup under running agents, which must change nothing. |
| A store is swapped between the leader's check and its write. | Not run, and no fix is possible. No call of a file system or a bucket makes a write depend on another file. |
| A directory that cannot be read holds up a start. | Run, shown and fixed for an old one: `old-directory-unreadable`. The newest still does, since it may have the newest work. |
| A rotten `identity.pem`, `certificate.pem` or `job` in a bucket stops the agents. | Run. The first was shown and fixed: `s3-rotten-identity-stops-job`. The second needs `kedge rekey`, as the agents say. With the third unreadable, the job restored and drained. |
| `kedge export ID` waits for a drain that cannot end. | Run. It says that it waits, and a signal ends it. That stays so, as for `kedge drain --wait`: a drain may rightly take hours. |
| Retention deletes a checkpoint during its export. | Run. The export fails with 7, says to pin the checkpoint, and leaves nothing. One that had opened its only file gave all of its bytes. That stays so, since a reader needs no right to write, and a killed export would leave its pin. |
| `kedge verify` calls a whole file unreadable. | Run, shown and fixed: `verify-trusts-two-racks`. |
| `kedge status` hides that a restore waits for the store. | Run, shown and fixed: `status-hides-store-wait`. |
| `kedge recover` and `kedge doctor` give another status for a time-out. | Run, shown and fixed: `time-out-gives-other-status`. |
| A killed rollback leaves its pins. | Run, with a kill at the manifest. It left none. `timed-out-rollback-leaves-pins` had fixed that. |
| A listed checkpoint has an empty `kept_for`. | Run, with 250 lists beside a saving job, and with nodes missing at a start. It did not show. By reading, it is empty for one that no rule keeps, while a new leader waits for its nodes before it deletes. |
| An epoch's end takes its unread events with it. | Not run. Events live in the voters' memory, by design, and `kedge events` reports the gap. The leader's own log has them too, and ranks hear of their skips. |
| A deleted checkpoint is listed again after a node returns with an old image. | Run, within an epoch and across a restart. It did not show. |
| Another branch's backup, copied over a store that was itself put back, hides later work or a pin. | A tester saw that in a few of 168 random histories, and a simple form did not show it. `second-backup-hides-nodes-work` and `second-backup-without-recover` are fixed since, but they were not run again. |
| With no agents, the list misses a short file. | Run, shown and fixed for the newest 4,096 files: `short-file-listed-without-agents`. |
| A bucket that is copied after its last, undrained allocation is taken for moved. | Run. A copy under another prefix starts. One in a directory is refused on the nodes that have the undrained work, and the error says to drain the original or give another `--dir`. That stays so, since the same logs are seen if the bucket was [a gateway to that directory](bugs/copy-of-bucket-called-moved.md). |
| `FuzzOpen` failed once at its time limit. | A further 900,000 runs passed. |

## Limits that Kedge is said to report

[The manual dropped these](manual.md#limits-that-the-manual-no-longer-gives) unprovoked. A model has now provoked the following, and each gave an error that names its cause.

- **Outputs.** An output has lost its rows. Only a script, or only another process, writes an `--output`.
- **`--watch`.** A fixed name is written in place. Records fall back, are later than the input, or have too few digits.
- **`kedge files`.** `--after` is stale, the step is earlier, or the input has changed.
- **SCR.** The prefix has checkpoints, and the store has none.
- **Slurm.** A script starts its model without `kedge launch`. An allocation with `--requeue` has saved nothing.
- **Libraries.** Fortran's two runs differ. Python saves a masked array, or fills `u[mask]`. A call has 5,000 files. A program opens Kedge again and does not restore.
- **Operating.** A pin was missed. An export was edited, cut short, or imported under another `--job`.

Two gave no error. A second `kedge files save` in one launch needs no `--after`. And records of 8, 7, 6 and 5 passed beside the sets 1 to 4, since none fell back behind a set.
The rest of that list was not provoked.

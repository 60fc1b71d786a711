# Where the manual promises less than the brief

A model that had not written the code compared the manual of 0.5.0 with the brief and with itself. It found 14 contradictions, and 26 places that promise less than the brief. This is what has become of each. All of it is by reading, unless it names a test.

## The contradictions

| Subject | How it was settled |
|---|---|
| A run that was taken over gives 70 or 75. | A hand-over gives 75. The help now says that 70 is for a run that another run or a command has ended. |
| A signal gives 130 or 75. | The help now says that `kedge run` stops the job instead. |
| Every restored byte is verified, but large outputs and SCR's files were not. | Both are now. With `SCR_CACHE_BYPASS=1`, Kedge restores no byte. |
| `kedge recover` pins all checkpoints, or some. | It pins all. |
| With a sick node and no spare, the job stops or runs on. | It runs on. Only a lost node stops it. |
| With the store down, commands wait or fail. | A command that has reached the leader waits. A new one cannot find it. |
| Promise 7 left out the diskless drain's checkpoint. | That one is no longer listed as saved, and promise 7 now points to it. |
| Promises 5, 9 and 16 had no conditions, but the limits did. | Still so. The cases are narrower, and `second-recover-repeats-ids` is an open bug. |
| A rehearsal's help promised more than its page. | The guard now covers more, and the help names what it does not. |
| `kedge run` never waits past its deadline, or does when diskless. | It does, since those copies would end with the agents. The other text is a past release's note. |
| An output is named before or after the restore. | The header now gives both cases. |
| An existing output becomes a cut, or is refused. | The header now gives both cases. |
| An unpinned checkpoint goes at once, or the rule keeps it. | The help now names the rule. |
| Slurm 25.05 is tested, or is not. | It was [tried once](placing-ranks-under-slurm.md), and CI has 22.05. |

## The exceptions that fixes have removed

- SCR's shared files are held and verified. Only the user's own `SCR_CACHE_BYPASS=1` turns that off.
- Every saved byte of an output is summed.
- Checkpoints that the rule names are no longer dropped for room, and the limit of eight is gone.
- Disks no longer give up [durable copies with no look](bugs/outage-drops-unlooked.md), or [an earlier allocation's newer checkpoint](bugs/room-drops-unheard-save.md).

## Those that must stay

| Exception | Why |
|---|---|
| With one usable domain, "saved" means the store's copy. | The store is the second domain. To refuse would keep less. |
| Another layout leaves cells uncovered, and SCR and VeloC read edits. | Nothing was saved for those cells, and the real libraries read edits. Both are reported. |
| A rollback, a reset or an import goes behind durable work. | The user asks for just that. |
| A passed-over pin does not count as the newest. | The job does not descend from it, so to take it would drop later saves. |
| A saved checkpoint that is out of reach is passed over. | The brief expects an older one after a correlated failure, and the work can be computed again. |
| Required and pinned calls wait. | The caller has asked not to be skipped. |
| The pause is bounded by a copy, and assumes a core. | A time in seconds depends on the state's size, and no library runs without a core. |
| Most jobs get a copy, and not copy-on-write. | The kernel lets only some users handle faults that system calls cause. The cost belongs to a round of speed work. |
| With the store down, first saves, rollbacks and restarts of the cluster wait. | Only the store can show that no other allocation has the job. |
| Only some checkpoints are drained. | The brief's store takes 40 of the 267 GB/s. |
| A diskless drain has one copy. | It is not listed as saved, and a second would take the next save's memory. |
| Only durable checkpoints survive two domains, or new nodes. | The brief asks for two domains. |
| A job that has lost most nodes needs a new allocation or `kedge recover`. | The rest cannot tell that from a cut, behind which the job goes on. |
| A restore's time has no bound, and a plain requeue reads the store. | New nodes have no copies. A hand-over avoids that. |
| Without spares, a sick node slows the saves. | Its shard exists nowhere else. |

## Those that a fix might still remove

- Nodes that are cut off from both the store and their successor can report saves that never become durable.
- Damage of the same length stays "durable" until something reads the file. Pins are now read back once.
- The mistakes under "What Kedge cannot notice", and a thawed watched program that opens a shared file by name.
- IDs can come again after a backup, without `kedge recover`.
- Lost and passed-over checkpoints go for room, as do the calls of an unfinished VeloC round, even within `--keep`.
- Diskless nodes give up [durable copies with no look](bugs/diskless-outage-drops-unlooked.md) in an outage, and [a newer checkpoint whose record is away](bugs/diskless-room-drops-unheard-save.md). Both are expected failures.
- Kedge's own pins for NaNs are replaced by newer ones.
- A pin that was taken while the store was away can vanish: `pin-while-store-away`.
- A lost log, or a power cut on BeeGFS, can forget commands.
- The kernel can kill ranks that grow faster than the agent gives memory back, and a large leader passes the bound of promise 7.

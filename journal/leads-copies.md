# Leads about copies

These were suspected, with no script. A model ran each on the real programs, unless its row says otherwise.

## Shown

| Lead | Outcome |
|---|---|
| A job that polls starves a pin's read-back. | Fixed: `polls-starve-read-back`. |
| A lease that gives `EIO` counts as standing still. | Fixed: `unread-lease-admits-rival`. |
| Diskless donors are released before a pin is read back. | Fixed: `diskless-donors-released-unread`. |
| A repeated run ID misleads more than the pins for NaNs. | Fixed: `same-run-id-fills-disks`. By reading, copies whose record is away can still pass for the new run's own, and go if that ends without a save. |
| After a backup, a later rollback is listed as lost. | Fixed: `backup-forgets-rollback`. |
| Kept checkpoints that fill every disk make healthy nodes sick. | [Fixed](bugs/full-disks-evict-healthy.md). |
| A second pin is not learnt back after a backup. | [Fixed](bugs/backup-undoes-second-pin.md). |
| The NaN guard is blind. | [Fixed](bugs/nan-arrays-cancel.md) for two arrays that cancel. The moving mask and the sixth warning have scripts of their own. |
| A leader that is elected in the idle half keeps the lease. | [Fixed](bugs/half-keeps-lease-after-election.md). |
| A full spare lacks room for a larger node. | [Fixed](bugs/full-spare-lacks-room.md). |
| In an outage, durable copies go with no look. | [Fixed](bugs/outage-drops-unlooked.md) for disks, and [open](bugs/diskless-outage-drops-unlooked.md) for diskless nodes. |
| `kedge run` exits with 0 while the only holders of a rule's checkpoint are away. | [Fixed](bugs/run-ends-without-owed.md). |
| A newer checkpoint whose record is away goes for room. | [Open](bugs/diskless-room-drops-unheard-save.md) for diskless nodes. For disks it is [fixed](bugs/room-drops-unheard-save.md), and only a scripted leader showed what was left. |

## Shown only with a simulated or scripted leader

| Lead | Outcome |
|---|---|
| A new leader's clock cuts a restore's wait short, or ends a period early. | [Fixed](bugs/leaders-clocks-differ.md). Between allocations, a wrong clock cannot be told from time in the queue. |
| A run saves through the store for 12 hours after its disks have recovered. | [Fixed](bugs/two-dead-disks-stop-saving.md). |
| A hand-over counts as secured before the store's files are checked, if the job has not resumed. | Fixed: `TestAHandOverIsNotSecuredBeforeTheStoreIsChecked`. Old nodes that are near their end then stay, where they used to leave. |
| A change of leader lets both sides of a hand-over leave. | [Fixed](bugs/new-leader-forgets-give-back.md). |
| The simulation fails at 2,000 seeds. | Fixed: [donors went mid-drain](bugs/donors-released-mid-drain.md), [copies went unlooked](bugs/outage-drops-unlooked.md), and [an outage used up a wait](bugs/outage-uses-up-wait-for-donors.md). The slow resumes were the model's own. |

## Not shown

| Lead | What was run |
|---|---|
| Checkpoints that were passed over go for room. | Five were abandoned, with `--keep 5` and the smallest `--disk` allowed. Plain calls were skipped, required ones waited for drains, and none went for room. By reading, they still go if no drain can free any, as in an outage. Promise 7 says so, and `--pin-newer` prevents it. |
| Required calls fill a partner with a small `--disk`. | One rank was let run 4 s and up to 13 calls ahead of a partner with eight states. In two runs, no call was skipped. |
| No hand-over begins after the store was moved during the last one. | With the store away for 15 s, the next began 5 s after it was asked for. [Absent donors](bugs/absent-donor-blocks-hand-over.md) would fit what was seen. |
| Diskless hand-overs, and those in an outage, are unrecorded. | One diskless job went through two hand-overs, the first with an outage, and kept both checkpoints. That was a script, and not the independent record. No watched job was run. |
| With no agents, a purged checkpoint is called durable, and can be pinned. | It is now listed as lost, and the pin is refused. |
| `kedge recover` lists a pin as lost after a backup under load. | In eight backups, no pin was lost. One listed an unpinned checkpoint as lost, rightly: the copy had none of its files. |
| An old image of a disk brings a deleted checkpoint back. | One of three nodes came back with an image that had a deleted pin and a deleted checkpoint of the rule. Neither was listed. |

## Not run

| Lead | Why |
|---|---|
| Two volumes of one array count as two domains; ZFS; disks that reorder writes; jumps of the clock. | None was at hand, and the machine's clock is shared. A node cannot see what lies behind its volume, so only `--domain` can say so. |
| An abandoned checkpoint returns once all nodes that knew of that have lost their disks. | [No fix is possible](passing-over.md), since nothing is left to tell of it. |
| The earlier calls of a VeloC round go for room. | The newest checkpoint carries their versions, so no data goes. |
| A rank's stray write damages its diskless partner's copy too. | That is [the price](diskless-memory.md) of saving in 2.65 states, and reads detect it. |
| A diskless drain has one copy even with memory to spare. | It is beyond `--keep`, and no longer listed as saved. A second copy could not be given back if the ranks grew. |
| A file that gives `EIO` at an agent's start is neither counted nor deleted. | By reading, that is so. It may be a last copy that reads again at the next start, so it stays. To count it would stop the saves of a node with a tight `--disk` for good. |
| A recorded run had 37 entries of `kedge list` with no reason for being kept. | By reading, retention had not run, or waited for nodes. The list now says so. |
| A diskless node drops a durable pin's copy with no read-back, if it has no room outside the ranks' buffers. | By reading, it does, as the manual's limits say. [To make it wait](bugs/diskless-squeeze-passes-gate.md) was tried, and cost the next call. |
| Repair fills a new node with parts of checkpoints that are not whole. | By reading, it does so only while their other holders may return. |

## Checks that had been loosened

- The simulation's check of drains for donors is [strict again](bugs/donors-released-mid-drain.md#beside-it).
- The model of retention lets a rollback spare the checkpoints that were durable at that moment, until the next save. That is just [what the manual promises](bugs/undone-rollback-deletes.md), and the model also demands it.
- Promise 6 leaves pinned calls out, and promise 13 lists a missed pin only once it was recorded. So the history checker and the four scripts ask all that is [promised](owed-pins.md).

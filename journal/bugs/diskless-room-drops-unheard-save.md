# Diskless nodes gave up a newer checkpoint for memory

Script: `test/privileged/copies/diskless-room-drops-unheard-save.sh`. Promise 7 admitted it, and a model showed it on the real programs.

**How it shows.** All 16 nodes that keep step 16's record stand still for longer than `--restore-wait`. The job resumes from step 10 on the others, and two calls are skipped for memory. The leader then passes over whatever the unknown copies may be of. The run ends before it saves, and once the nodes are back, the job goes on from step 10.

**What was tried first.** On disks, such copies [now always stay](room-drops-unheard-save.md), since a save through the store needs no disk. It does need memory.

Two changes to `spareUnknown` were built for diskless nodes, and undone.

| Change | The 16 nodes wake | They were killed for good |
|---|---|---|
| The unknown copies never go for a save. | The script passed, with step 16. | None of 20 calls was saved. |
| They go only on the nodes that lack room, and nothing is passed over. | With the run ended after two calls, step 16 was restored in one try of three, and step 10 in the others. | The third call was saved, and all later ones. |

The first stops a job's saves for good. The second deletes parts of a committed checkpoint with no word in the store log, against promise 11, and mostly loses it anyway.

Without the record, those copies look like those of a call that was never committed, or of a diskless drain, which has no record either. Frozen record holders look like dead ones, so no leader can decide.

**Fix.** The first change was right, but had no way out. Copies that nothing accounts for now go only after a newer save, or for room after the operator's `kedge rollback` in this epoch. The event of the shortage names that command, and so does the error of a restore that finds no memory. The same rule now holds for [what `--pin-newer` may have pinned](late-holder-drops-pin-to-be.md), which used to go as a last resort. One function, `giveUpUnknown`, decides both. Only the last rollback counts, or an earlier plain one would give up the pins of a later.

| The record holders are dead, and the ranks are | Result |
|---|---|
| spread evenly (`record-holders-gone-even-load.sh`) | All six calls were saved. |
| eight to a node that had one (`record-holders-gone-crowded.sh`) | No call was saved until the rollback. |

**What the prototype broke.** `diskless-restore-no-room.sh` hung for the whole of a slow drain. There two voters die during a save, and the nodes are full: the last two saved checkpoints, the open call, and the drain's one copy. The next epoch has no record of the last two of those. The drain's copy had been pushed out by newer saves, so it can be neither the newest nor a pin. Each node now remembers that of its copy, and reports it, and that copy goes as before.

That alone passed once, and hung in the next run, with one node still full. Probably it had taken a second copy of the open call in a dead partner's place. So the leader also uses each node's report of its last call. A call that some node's ranks never made cannot have been committed, and its copies in memory go too. The script then passed in 14 runs of 14.

If all nodes have made the open call, its copies stay, since the dead voters may have committed it. If a restore lacks memory beside them, it waits until the checkpoint before is durable and has left the nodes. So when most voters die during a save, the restore can now take a drain's time longer. `diskless-restore-waits-beside-open-call.sh` shows that the job then goes on with no person, on 4.4 states that do not compress. By the sizes, 2.65 states that compress to half wait too.

A diskless node takes no call that would leave it too little memory to restore its own ranks, and a save through the store needs no more than that. So a person is needed only if record holders are away, and nodes also get more ranks than they had.

**Not built: writing such copies to the store.** That would end the refusal with no person. But a bundle's key in the store has its checkpoint's ID and its position, and only the absent record has those. The files would need a directory of their own, which the log, the sweep, `kedge recover`, `kedge verify` and a record that comes late must all know of. It would be a second kind of stored checkpoint, with its own rule for deletion, for the sake of a refusal that loses nothing.

**Tests.** Those scripts, and `unknown_test.go`. Two tests that demanded the drop now demand the opposite until a rollback. The simulation no longer accepts a gap for room over a checkpoint that nothing has passed over. Its clusters are too small to have a copy without its record, so the planted bugs are caught by the stories.

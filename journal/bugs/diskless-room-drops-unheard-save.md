# Diskless nodes give up a newer checkpoint for memory

Script: `test/privileged/copies/diskless-room-drops-unheard-save.sh`. Promise 7 admits it, and a model showed it on the real programs. It is open.

**How it shows.** All 16 nodes that keep step 16's record stand still for longer than `--restore-wait`. The job resumes from step 10 on the others, and two calls are skipped for memory. The leader then passes over whatever the unknown copies may be of. The run ends before it saves, and once the nodes are back, the job goes on from step 10.

**What was tried.** On disks, such copies [now always stay](room-drops-unheard-save.md), since a save through the store needs no disk. It does need memory.

Two changes to `spareUnknown` were built for diskless nodes, and undone.

| Change | The 16 nodes wake | They were killed for good |
|---|---|---|
| The unknown copies never go for a save. | The script passed, with step 16. | None of 20 calls was saved. |
| They go only on the nodes that lack room, and nothing is passed over. | With the run ended after two calls, step 16 was restored in one try of three, and step 10 in the others. | The third call was saved, and all later ones. |

The first stops a job's saves for good. The second deletes parts of a committed checkpoint with no word in the store log, against promise 11, and mostly loses it anyway.

**Why it stays.** Without the record, those copies look like those of a call that was never committed, or of a diskless drain, which has no record either. Any crash leaves such copies, and its dead nodes never return. To keep them would stop that job for good.

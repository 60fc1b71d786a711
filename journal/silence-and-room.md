# Silence is no proof, and room is made in order

Only 16 nodes keep each commit record. An allocation that overlaps the last one elsewhere has copies of a checkpoint, and no word of it.
In 0.3.0 the question "may somebody else know?" was answered by whether any member was absent, but a new allocation forgets the old members
as soon as its own have joined.

**The store log remembers the silence.** `Ledger.unheard` is set when members are forgotten before the epoch has saved, and is cleared by
the next save, which passes over whatever they knew. While it is set, copies that nothing accounts for stay, and so does a half-drained
directory. `kedge clean` refuses to delete such copies, and a restore waits for the nodes that `--nodes` announces.
The simpler rule, to keep everything unknown until the first save in every epoch, would have made `kedge clean` fail after each plain restart.

**Room is made one step for each shortage.** A node reports that it has [turned a bundle away](bugs/room-is-never-made.md), and the first step is taken at once.
A shortage is a skip for want of room while no earlier call is being saved, or a call that stands still after such a refusal, or a restore that fails for room.

1. The nodes drop their copies of checkpoints that the store has, oldest first. The leader remembers how many did not fit, so the run does not
   skip again for the same reason.
2. Copies that nothing accounts for are passed over in the store log, and then dropped.
3. Unless a drain is about to free some room, the nodes drop checkpoints that are lost or passed over, and are not pinned.
4. If the store stands still, one checkpoint fewer may wait for it.
5. If the nodes hold nothing that a drain could free, and the partners still have no room, the run saves through the store, as in one domain.

A pin's copies never go, and neither do those of the last saved checkpoints, unless the store has them.

Working out beforehand what fits was tried on paper and dropped. The leader knows raw sizes, and the disks hold compressed ones, so it would
have thrown away the fast copies of jobs that have room.
What was learnt is forgotten when the nodes' caps grow by an eighth, or after 12 hours, since others may have filled the disks only for a while.

Step 2 can cost a checkpoint that was saved, if its record is on none of the nodes at hand and the job has already restored an older one.
The alternative is a job that never saves, and its first save would pass that checkpoint over anyway.

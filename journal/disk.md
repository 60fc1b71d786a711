# What the disk spends its time on

**Problem.** Under a cap of 1.25 times the state, the second checkpoint was skipped for want of memory, one step after the
first was saved. Time to saved was 1.1 to 2.8 times the floor, with spikes to 12 s. [tiers.md](tiers.md) has the earlier work.

All figures are from a 32-core AMD EPYC virtual machine with one ext4 disk, mounted with `discard`.

**The skip.** With one buffer, the partner's replica streams to the disk, and that saves the checkpoint. The node's own copy
counts from memory, so the buffer is free only after a second write. Three things delayed that write: a fixed rest after the
first, the drain, and the deletion of old bundles.

No design avoids the second write. Two copies take twice the state, and the next snapshot needs all but a quarter of the cap.
To drop the copy in memory would leave a saved checkpoint in one domain. To wait for the disk in the call would break the bound
on the pause. So under a tight cap the interval must be two writes long, and a skip for this cause now says so.

**Measuring the disk alone** found what profiles of the agent had not. A C program wrote 1 GiB by direct I/O, two or three times each:

| | ms |
|---|---|
| A new file, 16 MiB at a time (the floor) | 433-512 |
| A new file after `fallocate`, 4 writes of 2 MiB at once | 420-495 |
| The same over an existing file | 297-360 |
| The same from 4 KiB pages, not huge ones | 649-665 |
| `unlink` | 147-206 |
| Reading, in one call | 224-260 |
| Reading, 8 reads of 2 MiB at once | 269-345 |

- **Huge pages for scratch.** A request takes 254 segments at most, so 2 MiB of small pages is three requests. The pool was on
  huge pages, but a streamed replica passes through scratch, which was not. That was the cause that tiers.md did not find.
- **Files are written over.** A new file and a deletion take 600 ms; writing over an old one takes 330. The earlier trial saw no
  gain because it timed only the first copy, and let deletions finish between rounds. A dropped file is renamed, and the directory
  synced, before it is used again: otherwise a power cut could bring back the old name and index over new bytes, and the leader
  would count that copy. A file that was found damaged, or has a second link, is deleted as before.
- **The rest ends when the attempt is saved.** It is only there for the commit record's sync.
- **Drains, checks and repairs give way**, to one chunk for every 16 that a save writes, and nearly altogether during a restore.
  To stop them would idle the store on all nodes at once. At first they got one in 8, during restores too. Where the store is on
  the same disk each such chunk is read and written, which by arithmetic took a third of the disk from a restore.

`kedge bench save --nodes 2 --size 1GiB --memory 1280MiB --step 1s --store-rate 1GB/s --repeats 4 -- --keep 1 --keep-durable 1`,
idle, one run each. The last row is from another instance of the machine, so compare its ratio.

| | Floor, s | To saved, s | Against the floor | Skipped, of 5 |
|---|---|---|---|---|
| Before | 0.69 | 1.29-2.51 | 2.75 | 2 |
| Files written over; the drain gives way | 0.74 | 1.78-2.60 | 2.52 | 1 |
| Scratch on huge pages too | 0.52 | 0.69-0.91, and once 2.89 | 1.59 | 1, after the 2.89 |

**The spikes are the disk's.** A trace of one showed all eight agents' writes taking 7 s, with no deletion under way. Plain
`dd oflag=direct conv=fsync` over 16 files of 1 GiB took 0.48-0.67 s each for the first 12, and then 1.0-2.4 s: the virtual disk
takes a burst, and then about 0.65 GB/s. Eight nodes of 256 MiB write 4 GiB a checkpoint to it. The floor is measured within the
burst. This probably also explains a relaunch that once took 31 s, since a restarted agent and a new run both sync; it was not reproduced.

**Not done.** When checkpoints come faster than two writes, the last replica is still in memory when the next arrives, so that one
is streamed, own copies queue behind it, and calls are skipped even at a cap of 4 times the state. Ordering own copies by age
would save some of those skips, but the disk is the limit either way.

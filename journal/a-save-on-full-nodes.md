# A save on full nodes

**Problem.** A checkpoint held full nodes up for 1.2 to 2.4 s, though the agents had only 0.5 s of work for each core. The target was 0.75 s. **It is missed:** it now takes 0.96 to 1.08 s, 1.4 with a very slow disk, and 1.7 once on a busy host.

All figures are from 32 quiet Zen 3 cores with Linux 6.18, replayed at 1 ms, with the shapes of the performance page.

## The roofline
For 312 MB a core, which packs to 158:

| Stage | Least, ms | How it is counted | 0.6.0 | Now |
|---|---|---|---|---|
| Copy and burst | 264 | Compressing it where it lies, on 32 cores at once | 170, and about 500 of the slowdown | 308-332 |
| Link and disks | about 250 | A core's time for the cipher, two of the kernel's copies, a hash and two submissions | about 600; 1,700 with a slow disk | 580-720; 1,100 |
| Time to saved | 4,100; 17,600 | The link; or 8.8 GB on the shared disk, once that has fallen to 0.5 GB/s | 4,900-17,000 | 4,900-19,400 |

**The long saves are the disk's.** A record of its counters shows 3.2 GB/s for some seconds, and then a steady 0.5. A save waits for both copies, and the disk never idles meanwhile. With a fast disk, a save takes 5.0 s, which is 1.2 times the link's need.
We had taken the 12 to 17 s for a fault of the pacing.

## Ranks lend their cores
A worker beside a spinning rank gets half of the core, and each step waits for whichever rank is off. So the burst cost twice its work. An ordinary user cannot outrank the ranks, and could not undo a `nice` or `SCHED_IDLE` on them.
But a rank in its call can sleep. It does so on a futex, for what is left of `max_stall`, so the pause's bound is the same. Each core starts as soon as its own rank has copied, which hides uneven shards.

With a fast disk, one trial: the pause went from 198 to 410 ms, and the slowdown from 2,098 to 653. The old figure was a bad one; other trials of it gave 940 to 1,170. So the gain is about 0.2 s.
The ranks of a node go on together, and lend only if they spin. A rank that sleeps between steps would gain nothing.

## One pass
With the rank asleep, the agent can read each chunk by `process_vm_readv` into scratch, and compress it into the buffer. [tiles.md](tiles.md) had declined that for its longer pause, which the loan now has anyway.
The rank copies from the front until the agent's word comes, and the agent reads from the back, so nobody waits for a reply. The claims and side buffers of lazy snapshots deal with a frozen agent.
A snapshot has only four side buffers. So a worker queues the next read before it compresses, and one large shard can keep a dozen cores busy.

| Three trials each, in turns | Copy, then lend | One pass |
|---|---|---|
| Pause on diskless full nodes, ms | 391-410 | 290-308 |
| Pause and slowdown with a free core, ms | 622-695 | 492-547 |
| Agents' seconds a GiB there, which now include the copy | 1.16-1.29 | 1.36-1.44 |

With a free core, 0.6.0 took 630 to 680 ms, so lending alone gained nothing there. The target of 450 is missed. Fortran and Python hand over one field at a time, so they lend and still copy. They were not timed.

## A slow disk woke Go's poller
When the disk was slow, the job lost 110 ms in each 500, while the mean core lost 13. We guessed wrong three times. These are one or two trials each, with the slow disk:

| Guess and change | Slowdown, ms |
|---|---|
| None | 1,600-1,620 |
| Too many beats: allow 1/4 s | 1,580-2,120 |
| The slice is too short: 1 or 2 ms | No change with either disk |
| Bursts of the disk shorten the beats: a smoothed pace | 1,500-1,550 |
| The same: every beat fixed at 1/16 s | 1,460-1,760 |
| A socket's mark of 8 MiB | 1,410-1,790; 563-572 with a fast disk, for more of the kernel's memory |

The fixed beat gave it away. The ranks' gaps still came in trains of 90 ms on all cores, when no worker could be awake. A receiver that waits for the disk lets its socket fill beyond `SO_RCVLOWAT`, and from there every packet wakes the poller.
The kernel caps that mark, and Go leaves a descriptor only when it closes it. So the worker now keeps a second descriptor, and closes the first.

The trains went, and the loss in each 500 ms fell to about 45. In three turns on a noisy host, the slowdown went from 1,903, 2,964 and 1,754 ms to 2,828, 1,733 and 1,097. That host took up to 71 s from the guest's cores in a trial, and only the last was quiet.
A later quiet trial, with a save of 19 s, gave 1,083. Any node whose disk is slower than its link had this cost.

## The short, hard save
"transfer: try a short, hard save on full nodes" moves bytes as soon as they can move. In one trial on diskless nodes it saved in 4.9 s, against 5.0 on the beat, and slowed the job by 1,528 ms against 626.
The paced save already fills the link, and on a fast link its beats shorten until it is the hard one. So there is nothing for a measured cost to choose, and the hard save went.

## What stands in the way
[An even beat](an-even-beat.md) has since taken this further.
The link's and the disks' work is 3.6 ms for a core at each beat, and holds the job up by 8.7. A worker loses its core at the next tick, and the streams are uneven. Plain TCP with no checks or disk loses 551 to 572 ms, so little is left without a way to make ranks yield between calls.
The processor time for a GiB did not fall, and the nodes write as much to their disks as before.

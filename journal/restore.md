# A restore is a pipeline

**Problem.** A restore from own disk took three times the floor. With 64 ranks a node, one from own memory was slower than VeloC's
unverified one, and one after a lost node took 636 ms for 512 MiB. Processor profiles showed nothing, so each step of each rank was
logged with its time. The machine is a 32-core AMD EPYC VM.

| What the log, or the code beside it, showed | Change |
|---|---|
| The rank began to copy only when its whole shard was verified. | It asks for 16 MiB more at a time, and copies behind the verified front. A smaller shard still takes one round trip. |
| A new buffer was searched like any other tier, so all its pages were allocated and hashed before the first read. | An empty buffer is not searched. |
| Buffers for the next checkpoint were prepared between the choice and the staging. On a new node that held up 63 of 64 ranks for 380 ms. | Preparation waits until no rank on the node is being restored. |
| The last rank heard the verdict 53 ms after the first. Each step of one rank woke every other. | A rank has its own signal. With the change above, 3 ms. |
| The choice took 67 ms, its syncs behind the last checkpoint's second copies. | Those wait for the choice, for 250 ms at most. |
| Drains and repairs that began when the agents came back went on during the restore. | [They give way](disk.md). |
| A replacement node fetched and held its shard twice, for the restore and for the repair. | They share a buffer. A restore overtakes a repair, since waiting for work that gives way to it would be slow. |

The price of the first change: after a failed restore, a rank's regions may hold part of the checkpoint. That was already so
when another rank failed.

**Huge pages, in larger pieces.** Each `MADV_COLLAPSE` waits for work on every core. Milliseconds to allocate 512 MiB of a memfd on
4 threads, four runs at a load average of 76:

| Small pages | Collapsed 2 MiB at a time | 8 MiB | 32 MiB |
|---|---|---|---|
| 143-178 | 574-902 | 201-343 | 172-472 |

Pieces are now 16 MiB, since a reader waits for a whole piece. Small pages are as quick to allocate, but [halve the disk's speed](disk.md).
One queue serves all buffers, the soonest needed first.

**Result.** `go run ./bench costs --ranks 128 --nodes 2 --size 8MiB --uneven --interval 1s --systems kedge-auto-diskless`, idle, as root.
The last row is from another instance of the machine, and includes changes to the client and the transfer.

| | Own memory, ms | Node lost, ms |
|---|---|---|
| Before (one run) | 204 | 1,193 |
| The first two changes, and larger pieces (one run) | 200 | 786 |
| The next two as well (two runs) | 119-124 | 417-437 |

[Performance](../docs/reference/performance.md) has the other tiers against their floors.

**Not tried.** The agent's spare cores could share the rank's copy, with `process_vm_writev`. That would help a node with one large
rank; with eight nodes on one machine, memory bandwidth is the limit.

## A window in place of unpacking where it lies
Since snapshots are compressed in their buffer, a restore with no node lost is slower than in 0.2.0. It decodes into the buffer, and the rank then copies. While the node's
own copy is still being written from that buffer, it needs a second one, with new pages. We built a window to avoid both: the agent decoded into one half of a small
buffer while the rank copied from the other, and the shard stayed compressed. We expected the bytes to stay in the cache.

These are seconds for 2 nodes on 8-core VMs with AVX-512 off. The builds took turns, twice on each VM.

| | 0.2.0 | In place | Halves of 1 chunk | 2 | 4 or more | 8 |
|---|---|---|---|---|---|---|
| 3 ranks of 312 MB a node, two VMs | 0.08-0.12 | 0.13-0.15 | 0.23-0.31 | 0.19-0.22 | 0.21-0.26 | 0.26-0.32 |
| One rank of 900 MB and two spare cores | 0.12-0.16 | 0.15-0.22 | 0.33-0.53 | 0.26-0.33 | 0.29-0.39 | 0.28-0.30 |

The window lost at every size, and was removed. We did not profile it. The likely causes are a round trip for each half, and that the largest shard no longer gets all cores.
It may still win while the disk is busy, which is a few seconds in every five minutes. That was not shown: with the disk held to 150 MiB/s and calls seconds apart, both trials in place and four of
eight with a window ended when a rank failed, probably on a skipped checkpoint. The other four restored in 0.32 to 0.43 s, and in two of them the agents held 8 to 10 states, which was not traced.

## The window, again
A restore with no node lost took 0.7 to 1.1 s for 8.7 GB. The bytes must cross memory 3.5 times: 0.5 to be read packed, 1 to be written for the rank, and 2 in its copy.
At the 115 to 205 GB/s that [32 cores get](tiles.md), that is 0.15 to 0.27 s. A decoder in the rank would make it 1.5 crossings. That needs the codec and the hash again in C, and a way to
go to the next tier from there, so it was not built. Nor does the agent write to the rank's memory: one that froze and woke could do so after the restore had failed.

So the window is back, with three differences from the one that lost. Chunks are decoded in the core's cache, hashed there, and stored past it. They are read where they lie, with no copy and no second hash. And a half
has as many workers as chunks, so the largest shard gets the cores that the others leave.

| 4 diskless nodes of 8 ranks with 128 MB, quiet 32-core Zen 3 VM, three trials | Restore, s |
|---|---|
| In place, with the new decoder | 0.21, 0.21, 0.21 |
| Through a window with halves of 4 chunks | 0.19, 0.19, 0.19 |
| A checkpoint that was never compressed | 0.17, 0.19, 0.20 |

The shard also stays packed for the drain, and a buffer that a disk is still writing needs no second one. The window costs up to 16 MiB of new pages for each of those ranks, and nothing is unpacked between
a probe and the restore. On an overloaded machine each hand-over waits for a core: 1.6 GB took 0.33 to 0.39 s on four cores at a load of 110.
A shard with files, or of under 8 chunks, is unpacked whole as before. So is one whose fields are loaded so far out of order that it has been unpacked twice over.

**Two wrong guesses, and the cause.** We had blamed new pages for the slow restore on nodes with a disk. With the window, 8.7 GB still took 0.98 to 1.08 s.
We then blamed the leader's three syncs, which might wait behind the disk's queue, and stopped all background writes for a restore's first 0.75 s (commit e6b8d63e). That gave 0.92 to 1.01 s, and was reverted.

Only then did we time the steps. The choice took 4 to 8 ms, and the bytes 0.9 to 1.0 s. **From 46 to 75% of them came from the disk.** A run's ranks exit one by one. The pool saw the state shrink,
took the buffers of the first to go for surplus, and freed them with the newest checkpoint in them. The benchmark does not report the tiers, so nobody had seen that. We should have looked at them first.

The pool now frees a departed rank's buffer only after the others have taken two more checkpoints, or after ten minutes, or when the job needs the memory. `TestBuffersOutlastARelaunch` failed before that.
With four real ranks that exit 40 ms apart, three of the shards came from the disk before, and none does now.
The full size was not timed again. The diskless nodes above took 0.17 to 0.20 s for 4.1 GB, which would make 0.36 to 0.43 s, against a target of 0.35.
Three later trials at the full size took 0.34, 0.34 and 0.44 s.

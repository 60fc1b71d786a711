# Memory and disk on a node

**Problem.** Every node writes two bundles for each checkpoint, its own and a replica. Written as they came, time to saved was
2.2 times the disk's floor for one copy (`kedge bench save --size 128MiB --mode copy`: 790 ms against 358).

**One synced copy is enough, so order the writes.** A replica that is whole in memory can wait for the node's own bundle.
Under a tight cap the replica has no memory and must reach the disk; then it goes first, and the owner's copy counts from
memory. Both are synced in the end.

`go test ./internal/agent -run - -bench 'Save/(disk$|tight)' -benchtime 4x`: two nodes, 256 MiB each, on one virtual disk of
a shared 32-core AMD EPYC VM. Variants ran in turn, three or four times, at load averages of 20 to 78.

| Variant | CPU, s/GiB | To saved, ms |
|---|---|---|
| Direct I/O, 4 writes at once, own bundle first | 3.31-3.46 | 211-349 |
| In order of arrival | 3.22-3.46 | 311-448 |
| Through the page cache | 4.31-6.48 | 260-353 |
| No `fallocate` | 3.36-3.61 | 197-226 |
| 1 write at once | 3.06-3.54 | 220-291 |
| 16 at once | 3.11-3.40 | 205-325 |
| 256 KiB chunks | 4.28-4.79 | 355-399 |
| Cap of 1.25x, in order of arrival | 3.29-3.52 | 548-626 |
| Cap of 1.25x, replica first | 3.50-3.61 | 418-467 |
| New files, in a later series | 3.22-3.46 | 169-213 |
| Recycled files, in that series | 3.01-3.42 | 157-279 |

Direct I/O stays, for its CPU. Recycling files gained nothing that the noise did not cover, but that test was
wrong: see [disk.md](disk.md).
`fallocate` gained no time here; it stays because it finds a full disk before the first write.

The commit record needs a sync too, and replicas' writes start just then. Resting the disk for a third of the time that the
own bundle took moved time to saved from 1.09-1.14 times the floor to 0.89-1.13 (three pairs of
`kedge bench save --nodes 4 --size 256MiB --mode cow`, load 40).

The same rest after a streamed replica took a tight cap from 454-600 ms to 368-462 (three pairs of
`kedge bench save --nodes 2 --size 256MiB --memory 380MiB`, load 22 to 44). That is still 1.9 to 2.6 times the floor, and
the cause was found [only later](disk.md). One guess, that own writes slip into gaps in the stream, was wrong: keeping the disk free for
30 ms after each chunk gave 530-561 ms against 508-580.

**The price.** If an owner's disk is slow and its partner has ranks too, the partner writes its own bundle, rests, and then
writes the replica. By arithmetic that is 2.3 times the normal time, against a target of 1.5. Without the ordering the ratio
would be near 1, because every save would take two writes. `kedge bench stragglers` does not show this: its partners have no ranks.

**The pool.** A buffer goes back to the rank that last had it, since mapping it anew costs as much as half a copy. A rank has
two where the cap allows, so the newest saved checkpoint stays in memory while the next is taken. Buffers that the agent could
do without are taken only while the machine and the cgroup keep an eighth free; otherwise the default cap, half the node's
memory, could get a large application killed.

Buffers are collapsed to huge pages. Reading into a buffer while it was still being allocated was slower than allocating each
chunk's page first: 206-277 ms against 163-196 to stage 256 MiB from the disk (`-bench Restore`, load 90 to 100). That
benchmark verifies 256 MiB in place in 3-9 ms, so a restore from own memory is mostly the rank's copy.

**A miss.** In an agent that has just started, staging took 249 ms from a partner and 354-523 ms from the disk, against 213 for a bare
read. A profile of a pool's first saves is half page zeroing: this VM gives free pages back to its host. Buffers for
replicas are now allocated when ranks protect their regions, and after any restore. An agent cannot do so before it knows a size.

**Size.** From 256 MiB to 1 GiB a node, CPU stayed at 2.4-2.5 s/GiB diskless and 3.1-3.2 under a tight cap, and time to
saved grew 3.2 and 3.7 times (one run each, load 50).

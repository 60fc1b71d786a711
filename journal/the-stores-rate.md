# The store's rate, and what a drain costs

**Problem.** Nothing had timed a drain or a cold restore on a store that answers slowly, or through S3. A model built `kedge bench store` and a FUSE directory with a rate and a latency, and made these decisions.
[Performance](../docs/reference/performance.md#the-store) has the final figures. Those below are single runs on a 32-core VM with a load of 90 to 190, unless they say otherwise.

## The roofline

A drain takes its bytes over the rate, and the round trips that nothing can hide. Those come before the first byte, and after the last: the bundle's name, a look at all bundles,
the manifest, and the log's entry, each only once the one before is safe. At 50 ms they take about 1.2 s on S3, and 2.4 s on a directory, where a durable name needs five calls in a row.
So a drain reaches 90% only if it lasts 12 s or 24 s. A restore has three round trips, and needs the rate times the latency under way.

## Each change

| Change | Case, at 50 ms | Before | After |
|---|---|---|---|
| A drain hurries while the bucket has nothing to do | 2 diskless nodes of 256 MiB, 100 MB/s | 8% | 60% |
| Half a second of writes under way, not two beats | 2 nodes of 512 MiB, S3, 100 MB/s | 78% | 84% |
| The same | 2 of 256 MiB, directory | 58% | 61% |
| A name's directories are synced side by side, and the pace is smoothed; not timed apart | The same | 61% | 70% |
| 64 directories are listed at once | 64 nodes or more; counted | 64 round trips | 1 |
| Both copies of the next log entry are looked for at once | S3; counted, twice a drain | 5 round trips | 3 |
| CRC32C for MD5 | Agents' processor time for a GiB | 3.3 s | 1.6 s |
| Writes of 256 KiB, on the beat | The same | 1.6 s | 1.1-1.4 s |

**The diskless drain was the worst, and nobody had guessed it.** It has room for one part. While that filled nothing moved, so the drain took the store for slow and lengthened its beat, which slowed the filling.

**Sending on the beat first lost rate,** from 83-86% to 78%. Socket buffers had been hiding a window that was less than a round trip.

**Slots.** The tuner judged a rung after 64 MiB a slot, so small bundles never moved it from nine. They are now judged by their own times: the slots, times the bytes, over the time that the streams took.
Counting bytes in a span of time would be misled by streams that end in bunches. In the test's model, 4,096 bundles of 1 MB that each wait 0.5 s get 94% of 50 MB/s, where nine slots allow 36%.
More first slots for small bundles was the other choice, but any number suits only one store. Readers have their own tuner, since they wait for fewer answers. Nothing set the stripes any more, so they went.

**Restores gain only from a fast store.** Two streams from each of two nodes already fill 40 MB/s. They cap a node at 80 MB/s from a directory, so it now has 4 to 16, as the leader and its memory allow.
At 300 MB/s that took two nodes from 39-43% to 70-83%, in restores of under 5 s. A wrong guess: restores seemed stuck at 65%, and a trace showed the reads at 96%. The benchmark had launched while the new leader was still writing
its first log entries. It now waits 3 s, as a model's start-up would.

## Operations

These count 2,048 small bundles, with the leader's look, the manifest and the deletion, from one process. The figures in brackets are for 128. Stats, reads, writes and two truncations are left out, as they were from the first count of 16.

| For each node | Writing | Deleting | In all |
|---|---|---|---|
| Directory, before | 14.1 | 3.2 | 17.3 (20.8) |
| Directory | 7.3 | 1.2 | 8.5 (14.8) |
| S3, before | 2.0 | 1.1 | 3.1 (5.6) |
| S3 | 2.0 | 0.2 | 2.2 (5.1) |

Each writer synced four directories, since their maker may have died before it did. Leaving that to the leader was rejected: a mended bundle has no manifest after it.
Now the directories above are synced before the rename, so a finished bundle proves them safe to the next writer. Seven calls are left: create, sync, rename, a chmod and a sync for [Lustre](power-cuts.md), and the opening and sync of the directory.

S3 cannot be halved. One request is the write, and the other sees that the store has not vanished, since a PUT succeeds under any prefix. A bundle over 6 MiB adds its parts, two requests around them, and two for the note.
An agent's start lost four requests: creating the certificate again already shows that the server honours conditions. Its listings stay. Most tell a missing file from a missing store, but four list the log again, and could be merged.

## The sum

A process's first upload in parts sends one byte with a wrong CRC32C. If that is refused as such, parts go without MD5. MinIO refuses it. A file of one part keeps MD5, since the trial shows nothing about a plain PUT.

## On the beat

net/http's goroutines wait in Go's poller, so the marks of [one-beat.md](one-beat.md) are raised on their sockets, and lowered whenever the drain asks for its progress. A socket that runs dry still wakes its writer, so no rate is lost.
Of about 200 wakes in 400 MB, 66 were of that kind. Progress leaves out what a socket still holds, or a deadline's estimate would be megabytes ahead.

Two full nodes of 7 ranks drained 15 MB/s each, three times in turn on a quiet machine, replayed at 1 ms:

| | The job's time, % |
|---|---|
| S3 with MD5, woken by the socket | 3.8-4.8 |
| With CRC32C | 1.6 |
| And on the beat | 1.1-1.5 |
| A directory; release 0.4.0 | 0.07-0.30; -0.14-0.29 |
| The floor | 0.03 |

**So S3 is still far from the floor, and a directory is as it was.** The first guess at the cause: a part's sum, its copy and TCP run on one goroutine, about 12 ms in each second, while the drain's other work is spread over all cores.
Loopback also charges the sender for receiving. Having the drain's workers sum and send the pieces would divide that by the cores, but needs a body that does not go through the client library.

## A second attempt

A model traced the FUSE directory's calls with their times, for 2 nodes of 512 MiB at 50 ms and 300 MB/s. The bytes need 3.58 s, so 90% leaves 0.4 s, or 8 round trips.
The writes took 4.0 s, from the first to the last. These came after them, in a row. That directory charges two for a sync, and none for a name.

| Step | Round trips | Now |
|---|---|---|
| The node truncates and syncs | 3 | 3 |
| It lists the bundle's directory, and syncs those above | 4 | 0 |
| It renames, and syncs the name | 3 | 3 |
| The leader checks the log, and lists the bundles | 4 | 2 |
| The manifest and its copy, side by side | 7 | 7 |
| It checks the log, and the job's mark | 3 | 3 |
| The log's entry, and then its copy | 15 | 15 |

**So this drain cannot reach 90%.** Bundle, manifest and entry must each be durable before the next has a name, and their six syncs alone take 12 round trips.
The entry's copy must wait too, since a leader that loses the entry would overwrite the winner's copy.

Each row adds one change to the row above. The first three ran in turn, three times, and the last after them.

| Change | Drain, % | Cold restore, % |
|---|---|---|
| None | 59, 58, 60 | 89, 88, 86 |
| The directories are synced beside the last writes | 62, 62, 59 | 79, 88, 85 |
| The bundles are listed beside the log's check; within the noise | 63, 60, 61 | 87, 87, 88 |
| A large bundle's trailer and index come in one read | 61, 61, 64 | 90, 91, 90 |

Syncing the directories at the drain's start would hide as much, but fewer writers would find a finished bundle that spares them the work.
Three savings were left, worth about 8 round trips, or 4 points. Keeping a small file open across its naming changes what a network file system shows before a close.
Writing the entry's temporary files early needs a write in two steps from every backend. Removing the temporary name beside the sync needs a trial on GlusterFS.

The short restore reads at the whole rate once it has begun. It lost 0.3 s before its first chunk, which is now 0.2 s, and loses 0.15 s as its last streams end.
The earlier 70-83% came back in only one of nine runs with the same reader, so it was probably the machine's load.

**A long drain meets the target.** In one run on a quiet machine, 2 nodes of 4.3 GiB, whose bytes need 30.8 s, drained in 33.3 s (92%) and restored in 32.2 s (95%).
With the short runs, that makes a drain about 2.2 s and then 99% of the rate.

### Where S3's time goes

`perf record -e cpu-clock -g` sampled two agents that drained 15 MB/s each, for 10 s, twice before and twice after. These are milliseconds of processor time in a second, for one node.

| | Before | Summed by the workers |
|---|---|---|
| A part's copy and sum, on its own goroutine | 1.9-2.0 | 0.02 |
| Its copy for net/http, and TCP | 4.3 | 5.2-5.3 |
| Signing, and the answer | 1.0-1.1 | 1.0 |
| **All that the workers do not share** | 7.3 | 6.2-6.3 |
| Handing pieces over, which they do share | 0.1 | 2.2-2.5 |

Each piece is now summed as it is handed over, and a part's sum is combined from those. Half of that gain was lost again in sending, probably since the sum no longer warms the sender's cache.
So the work is about 1 ms more in all, and should end sooner on three cores or more. The job's time was not measured again, but a seventh less cannot bring it near a directory's.

**The wakes off the beat are the smaller part.** Only 0.6 to 1.0 ms of the sending came more than 20 ms after the workers had run. Most of the time is spent on the beat, on one goroutine for each part.
Two thirds of the sending is the kernel's, which one connection cannot spread over cores. At this rate a beat has only two or three parts, since S3 takes none under 5 MiB.

### TLS

`TestADrainInPartsOverTLS` found no stall under TLS 1.2 or 1.3, with a server that is late to read, an early refusal, answers under and over the mark, and a closed connection. It hangs if the beat does not lower the mark.

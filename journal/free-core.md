# A burst on all cores, and paced work on one

**Problem.** Work that a link, a disk or the store paces cost 2.4 to 3 times as much on 96 machines as on 4, [even on one beat](one-beat.md). Only a core with no rank ends that growth.
Release 0.4.0 used one [for at most 10 GiB](cores.md), because that core did the compression too. So a node of 40 GB had to give up four cores, or none.

## The rule
The process has a *home*, which holds all of its threads: the free cores, or else the idle SMT threads, or else every core. Only a burst's workers leave it, each for one core.
The limit on the state is gone.

- The allocation of new pages counts as a burst. It happens once, on all nodes together, and a call may be waiting for it. The price shows in a diskless job's first checkpoint, which
  stocks the pages of its copies: 1.1 to 1.4 s of slowdown against 0.6 for later ones. On a new VM, whose host had yet to back those pages, it was 10 to 13 s.
- Where half of the cores are free, the burst stays at home.
- With SMT, the agent takes every idle thread, and not only one. A step waits for the slowest rank, so to slow all ranks a little costs no more than to slow one, and ends sooner.
  No machine at hand had SMT, so that case is tested only on a made-up topology.

## What one core can do
A small C program did a node's paced work on one core: it encrypted and sent, and received, decrypted and hashed. It ran over the benchmark's own bridge, on a busy Zen 5 VM.
These are ms of processor time for a GB each way, from two runs.

| | All | Encrypt | Send | Read | Decrypt and hash |
|---|---|---|---|---|---|
| Records of 256 KiB, as in 0.4.0 | 565-603 | 102-112 | 204-205 | 137-147 | 111-127 |
| Records of 128 KiB | 582-600 | | 212-218 | | |
| A receive buffer of 1 MiB | 552-555 | | | 115-130 | |
| Decrypt in place, and store past the cache | 591-595 | | | | 136-145 |
| Let records share packets | 537-547 | | 171-190 | | |
| Let 4 MiB wait unsent | 528-582 | | 166-175 | | |
| Encrypt into a ring of 4 MiB, and splice that | 510-545 | 127-129 | 131-147 | | |
| A ring of 8 MiB | 438-440 | 103-105 | 105-120 | | |
| 4 MiB, with splices of 512 KiB and 1 MiB unsent | 405-463 | 110-119 | 96 | 87-114 | |
| Chunks that the burst has encrypted | 370-372 | 0 | 144-151 | 141-149 | 78-80, with no hash |

**The ring was kept.** To send, the kernel zeroes a page, copies into it and frees it, and lent pages save all three. [wire.md](wire.md) had found only 0 to 11% for a ring, on loopback.
Within one machine the receiver reads the sender's own pages, after TCP has acknowledged them. So the receiver echoes positions, and the sender waits for those. With that wait removed, the ring's test fails at once.
`MSG_ZEROCOPY` needs no echo, but the kernel copies for a local receiver, so nothing here could have measured it.

**Encrypting once was not built.** Beside the ring it gains 9 to 20%, and a third or more of that comes from dropping the receiver's hash, which is a check. It moves the cipher onto the ranks' cores.
And a diskless node has no room for a second form of its chunks, so its own copy would depend on a key.

## Each change
`kedge bench job --nodes 2 --ranks-per-node 14 --spare-cores 1 --size 480MB --link 357MB/s --diskless`, on real ocean data, on a quiet 32-core Zen 3 VM. Each row has three trials.

| | To saved, s | Slowdown, ms | Agents, s a GiB |
|---|---|---|---|
| The burst on all cores | 4.11-5.00 | 562-607 | 1.44-1.62 |
| One thread, shared packets and the ring | 3.41-3.78 | 569-632 | 1.33-1.47 |
| The burst in one pass, stores past the cache, and the usual time slice | 3.40-3.56 | 385-516 | 1.06-1.26 |

Profiles of a smaller job split the second row. Of 6.0 s for 6.1 packed GB, `GOMAXPROCS=1` between bursts took 0.2 s off Go's scheduler. The ring and shared packets took 0.6 s off sending.

Go's monitor thread took the free core at the end of every short time slice, for 25 to 35 us each time in a VM. Threads at home now keep the usual slice, and only a burst's workers ask for the short one.
In two pairs of that smaller job on a busy VM, an agent's switches fell from 33,000-38,000 to 27,000-30,000, and the monitor's time from 208-254 ms to 131-218.
Nice 19 for the monitor was not built: the threads that it starts would inherit that for good.

**The goal of 2.4 s is missed.** The pause takes 0.27 s and the burst about 0.8, and a diskless node [sends only after that](diskless-memory.md#waiting-for-the-room).
Its 3.6 GB then take about 2.3 s, which is 1.5 GB/s each way. There the C program moved 1.4 GB/s as records, 1.9 to 2.0 if encrypted beforehand, and 2.1 in plain, though on a busy host.
So even with no cipher a save would take 2.8 s. The next step is to send during the burst.

## What gained nothing
These took turns on the same VM while its host was overloaded, so that steps alone were 25 to 260% slow and saves took 5 to 10 s. Only processor time and the replay mean anything.

| | Agents, s a GiB | Slowdown, ms |
|---|---|---|
| As kept | 1.34-1.46 | 606-841 |
| One stream in place of two | 1.28-1.41 | 563-599 |
| A burst that starts on each core as that rank's copy ends (e62d0278) | 1.27-1.35 | 531-643 |
| The same with records of 128 KiB, for a cache of 512 | 1.32-1.39 | 541-594 |

The second row cannot change the slowdown, so it shows the noise. The third deserves a quiet machine: by the shards' sizes it could save up to 40 ms.

## Two copies on one disk
On 4 full nodes of 7 ranks with 312 MB, saves took 5.9, 14.3 and 14.3 s, where release 0.4.0 took 4.8 to 8.1. That had two causes.

A node's own copy stopped after 256 MiB for as long as its partner's was coming, even while the link left the disk idle. That suited a save which needed only the partner's copy.
A save now needs both, so it took the sum of their times. The own copy now gives way only while the disk keeps another's writes waiting.

| Three trials in turn | To saved, s | Slowdown at 1 ms, in ms |
|---|---|---|
| Before | 5.75, 5.78, 5.85 | 1,137, 1,124, 1,370 |
| After | 4.92, 5.11, 15.8 | 1,072, 1,196, 2,479 |

The long saves remained. We suspected a stream that waited out its 9 s of patience, since 5.3 and 9 make 14.3. Then we read the disk's counters once a second, on a busy host.
In five of six second saves, with either build, the disk fell from 2.5 GB/s to 0.33-0.56 for 2 to 6 s, and was busy throughout. Saves took 6.1, 7.6 and 10.4 s, and 0.4.0's took 6.9, 8.2 and 8.6.
The saves of 14 s and more were not watched in that way, but twice the bytes at that rate would explain them.

With one free core and 11 GB a node, one save took 13.2 s, or 1.5 times the disk's own time. That was before this change, and was not timed again.

## Idle agents on a full node
A record of every stay on a core, on a busy VM and under `perf`, gave 0.3 to 1.0 ms a second for an agent and 1.2 to 2.3 for the leader of four, nearly all of it on the beat.
A quiet beat is five system calls with cold caches, and the largest piece is the kernel's sending of one packet. One needless call went: a report asked the kernel after writes when none was under way. Its gain is too small to measure.
Only rarer heartbeats would do much more, and those would delay the finding of a frozen node. **So the idle cost stays at about 0.2%.**

## Mistakes
- The first profile's trial restored a wrong word. The new scheduler was suspected, but it had only changed the timing: the cause was [in the client](bugs/restore-skips-zeros-at-an-edge.md). The benchmark now says which words are wrong.
- A profile showed switches as a tenth of a full node's time. Much of that is probably `perf` itself, which sets a timer at each switch, and that is dear in a VM.
- The disk's queue was three chunks for each core, and at least eight. One core now gives it 32. That is reasoned, and no disk here was fast enough to show it.

## The plan
A free core's price is the core, the pause, the burst, and a longer save's share of the failures. A full node's paced work is multiplied by (nodes/4)^0.36, fitted to the runs on 4, 24 and 96 machines.
That power would give 9 times at 2,048 nodes. Nothing supports that, so it stops at 96.
`kedge run` times each launch until the ranks ask for their state, and keeps the last in the store's notice. The leader's totals were not used, since they end with each allocation.

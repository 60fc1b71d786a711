# One beat for the whole job

**Problem.** Release 0.2.0 spread its work over a node's cores, but each node did the work that a link, a disk or the store
paces whenever that device was ready. With many nodes some node is always busy, and every step waits. At full size, with
barriers every millisecond, a save slowed the job by 2,400 to 2,900 ms where plain TCP on a shared beat costs 400 to 700.
The drain took 1 to 6% all the time.

## Measuring
Wall time could not resolve the target. On 8-core VMs the job alone ran 3 to 15% slow and drifted by 5% within a run, and
the drain came out anywhere from -2% to 6%. Figures marked *replayed* count only the time that agents took from ranks' cores
([the instrument](one-benchmark.md) says how). They are from `kedge bench job --nodes 3 --ranks-per-node 2 --size 312MB
--link 39MB/s --drain 8MB/s`, on real ocean data with AVX-512 off, at 1 ms barriers. Each is one run on one of six 8-core AMD EPYC VMs
with Linux 7.3, so a range is over machines. Two cores a node is the hard case, since the drain is shared by only two.
Causes came from `perf record --switch-events` on one agent, read as a list of every stay on a core.

## What was built
- **Streams with no replies.** A chunk used to wait for its acknowledgement, so a connection held at most one chunk and woke
  twice for it. A stream now fills its socket and sleeps. If its connection stalls, the next one asks how many chunks
  arrived, so none is sent twice and the receiver needs no rule for duplicates.
- **Sockets that wake nobody.** `SO_RCVLOWAT` of 3 MiB makes the receive buffer that large with no privilege, and keeps Go's
  poller asleep. `TCP_NOTSENT_LOWAT` is lifted to write and set to 1 to sleep, for the same reason.
- **A period that finds itself.** It doubles while a beat uses under 35% of the buffer, and halves above 85%. All periods are
  halvings of a second, so unlike ones still coincide. None exceeds an eighth of the work's age, so small saves are no later.
- **Writes that wake nobody.** Disk and store get Linux's `io_submit`, and results are collected at a later beat.
  `io_uring` was not tried: many sites switch it off. One large synchronous write for each beat was considered. It wakes a thread at the
  device's moment, and Lustre's or ext4's locks would decide what overlaps.
- **The drain as rounds.** At each beat it hands over what is ready, verifies what the disk has read, and asks for more.

## Each change
| Change | Save's slowdown, ms | Idle and drain, % | |
|---|---|---|---|
| Release 0.2.0, wall time, 7 x 2 ranks on a 32-core VM | 2,412 (first 6,993) | 1.6 | |
| Beat and compression, the same way | 783 (first 1,161) | 1.0, within the noise | |
| The same, replayed | 836-952 | 0.6-1.3 | The floor, raw bytes by plain TCP on a 20 ms beat, is 292 |
| The beat alone, with no compression | 1,111 | 2.3 | The drain then compresses |
| Workers stay on their cores; Go's monitor sleeps; the steering slows with age | 845-1,033 | 0.9-1.3 | Hidden by the next row's cause. Quiet seconds of the drain fell from 0.4-0.7 to 0.2-0.4 |
| Scratch gets its pages ahead, and keeps them | 663-972 | 0.4-0.6 | A new huge page took 2 to 10 ms here |

Of a 750 ms save, the burst is 300 to 350, the transfer 8 to 10% of four seconds, and the move out of the buffer 50.
In the transfer the workers themselves need about 3 ms of each 62, mostly for the kernel's copies and the cipher.

## What gained nothing
| Tried | Result |
|---|---|
| Three threads on each core in the burst, so that a spinning rank gets a quarter of it and not half | The burst's second lost 42-47% against 39-46. Removed |
| Receivers 3 ms after the beat and senders 6 ms, so that neither takes the core from the other | 689-1,027 ms against 663-972, over six machines. Not kept |
| A longest beat of 1/64 s in place of 1/16 | 1,025 ms against 945 |
| Workers that start each other at every beat of the drain | The second often came after the first had done all: 3 ms for 4 MB |

## Mistakes
- The first run showed no compression at all, and the disk's saves never ended. One statement both read and removed an element of the list
  of scratch, and Go ran the removal first, so two workers got the same room. The check by decoding caught every bad chunk in the save.
  The drain, which copies after it verifies, wrote bad ones. The list has a test of its own now.
- Go's monitor thread woke at every tick of the kernel, for 30 to 100 us, as long as a worker slept in a system call. Sleeping now tells the
  runtime that the call blocks, through two functions that Go keeps open for gVisor. In the trace its wakes fell from about eight in each 31 ms
  to four, most of them near the beat. Its gain in runtime was not measured apart. If a later Go withdraws them the build fails, and `unix.Nanosleep` does instead.
- Each agent first asked for 256 slots of asynchronous I/O. 256 agents on one machine used up `fs.aio-max-nr`. It now asks for 16 and two
  for each core, and a request that finds no slot is made at once.

## A copy that polled while it waited
The agents' processor time explained only half of a save's slowdown. So we drew each rank's gaps from a benchmark's record, at 0.4 ms to a character.
Between the beats, every core had a steady row of tiny gaps. A node's own copy gives way to its partner's after 256 MiB, and its workers waited for
that at the pace of the disk's latest writes. Looking more often made those seem quicker still, and on a fast disk each worker woke 4,000 times a second for
the whole save. A profile showed only `nanosleep` and `futex`, which looked like the price of the beat. A file that yields now sleeps until the longest beat.

| A save's slowdown at 1 ms, in ms, with the two builds in turns | Before | After |
|---|---|---|
| 2 nodes of 3 ranks, one trial on each of three 8-core VMs | 1,150-1,631 | 537-698 |
| 4 nodes of 7 on 32 cores, the first save, three trials | 1,663-1,820 | 1,134-1,446 |
| The same, the second save, whose shared disk is sometimes slow | 1,539-2,434 | 1,400-2,217 |
| 4 machines of 7 ranks, two trials | 4,087-4,341 | 1,834-1,887 |
| 24 machines | 5,227-5,297 | 3,693-3,749 |
| 96 machines | 6,407-6,640 | 5,633-6,241 |

On many machines the agents' time fell from 2.7 to 1.4 s a GiB. Runtime lost at 20 ms fell from 1.33, 1.81 and 2.60% to 0.80, 1.23 and 1.95%, and the floor lost 0.79, 1.18 and 2.03%.

Four more things were then tried, and none was kept:

| Tried | Result |
|---|---|
| One pace for all streams of a push, so that no single stream wakes on a quicker beat | On 32 cores, four trials each: the first save took 1,170-1,185 ms against 1,215-1,266, and the second 1,382-1,456 against 1,210-1,298. With a disk of 190 MiB/s and on loopback it was level. |
| A longest beat of 1/32 s | 539-959 ms against 533-748, over eight trials on 8-core VMs. The gaps look tidier, and cost the same. |
| Halving a stream's period only after two dry beats | 478-737 ms in the same trials, which is within their noise. |
| Three burst workers on each core, with more threads for Go | 631-762 ms against 595-789. These kernels share a core among sessions, and not threads, which probably also explains the earlier try. |

The burst is now 45% of a save's cost on 32 cores. Alone, one core packs 312 MB in 133 to 169 ms, and with 28 at work each takes 303 to 346: 90 for the first hash, 115 to
encode, 115 to decode, and 15 for the other two hashes. Comparing the decoded bytes in place of hashing them took 60 ms longer, since it reads the chunk again.

## What is left
- The drain copies each byte once, to lay chunks end to end. Writing a held copy as it lies would save about half of its cost. It would also
  interleave the ranks in the store's file, and matters only on nodes with very few cores.
- A worker that has run for 0.2 ms is no longer eligible beside its rank, so any other thread's wake gives the rank the core until the next tick.
  One thread for both directions on each core would avoid some of that.
- Repair starts its reads on the beat, but their replies come when they come.
- With 4 ms slices, as before Linux 6.12, a save cost 1,206 ms against 952.

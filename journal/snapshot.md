# The snapshot mechanism

**Problem.** Every page is rewritten in the step after a checkpoint, so copy-on-write cannot avoid the copy. It can only
shorten the pause and move the copy to another core. It must never save a wrong byte, or hang a rank on a frozen agent.

All figures are from a shared 32-core AMD EPYC VM with Linux 7.3. **Cost** is the pause plus the next step's slowdown.

## Before there was code

A probe that rewrote its state at once gave, in ms per GiB over three runs:

| Mechanism | Pause | Cost, no spare core | Cost, 3 spare |
|---|---|---|---|
| memcpy into a reused buffer | 82-108 | 76-120 | not run |
| fork, one child copying | 8-34 | 469-847 | 245-366 |
| userfaultfd, 2 MiB chunks, small pages | 26-36 | 195-278 | 86-103 |
| userfaultfd, 2 MiB chunks, huge pages | 0.2-0.3 | 68-102 | 24-28 |

So no fork, which is also unsafe under RDMA, and no page-sized faults. `mprotect` and user-mode-only userfaultfd need no
privilege, but `read(2)` into a region then fails with EFAULT. That is why `deferred` exists.

## The ways to copy differ by 3x

Ms for 256 MiB in 2 MiB pieces, four passes each, on an idle machine:

| | Small source, small buffer | Huge, small | Huge, huge |
|---|---|---|---|
| `memcpy` | 34-37 | 33-34 | 22-27 |
| Non-temporal stores | 22-30 | 25 | 21-23 |
| `process_vm_readv` | 71-94 | 45-47 | 39-42 |
| `process_vm_writev` | 69-72 | 75-77 | 47-49 |
| `pwrite` to the memfd | 77-79 | 78-80 | 32-34 |

The plan had assumed that an agent copies as fast as a rank. It is half as fast, which shaped all that follows.

## The rank keeps its userfaultfd

The plan gave the descriptor to the agent, and the rank a watchdog to void the snapshot after `max_stall`. That was
dropped before it was built, so the two were not timed against each other. The reasons:

- The rank needs a thread either way. `munmap` blocks until its event is read, so a frozen agent would hang that too.
- On a shared core, each fault would be served by the slower copy.
- A worker that froze before lifting a chunk could wake and lift it in the next snapshot. An agent with no descriptor cannot.
- It works where Yama forbids the agent's read. `PR_SET_PTRACER` is no cure for that: it has one slot, which MPI may be using.

One wait was left: for a chunk that a worker has claimed. The rank cannot just copy over it, because the worker may wake
and write newer bytes. So after 1 ms the rank copies it to that worker's spare 2 MiB, and flips the chunk's state. The
worker's own compare-and-swap then fails, and it takes the spare. No watchdog remains, and a frozen agent voids nothing.

**Only the rank seals**, after all reads. That settles exit, `exec` and a reused PID at once: if the rank is there to
seal, the agent read the right process. For changed mappings, the kernel refuses `UFFDIO_WRITEPROTECT` with EAGAIN while
an event is unread, so a lift that succeeds proves that earlier reads of that block were good. A rank holds a `flock`
through its mapping of the table, which tells the agent when one that has gone can write no more.

The helper thread must not crash on memory that another thread unmaps. It uses plain stores only in the region that a
thread is blocked on, and `process_vm_readv` on itself for the rest.

## Who copies, and in what order

`BenchmarkCheckpoint`, with one thing changed at a time. Cost in ms for 256 MiB, three runs' medians, load average 19 to
46. The step is fast unless it says slow.

| Change | Cores | Mode | With it | As built |
|---|---|---|---|---|
| Workers always help | 1 | copy | 27-42 | 19-20 |
| | 1 | deferred | 37-41 | 20-24 |
| | 1 | cow | 49-56 | 25-34 |
| `memcpy` for non-temporal stores | 1 | copy | 26-31 | 19-20 |
| | 1 | cow | 36-42 | 25-34 |
| No copying of 3 chunks past a fault | 1 | cow | 28-37 | 25-34 |
| | 4 | cow | 24-25 | 18-29 |
| 1 worker, not 2 | 4 | cow | 41-42 | 18-29 |
| 4 workers | 4 | cow | 19-22 | 18-29 |
| | 4 | deferred | 15-16 | 14-16 |
| Workers go in order, not from the last fault | 4 | cow, slow | 7-13 | 3-7 |
| | 4 | cow | 16-23 | 18-29 |
| | 4 | deferred | 12-14 | 14-16 |

Copying past a fault gains little more than the noise. Following the faults gains on a slow step and loses a little on a
fast one; real steps are slow. Workers are capped at half the agent's cores, and at 4 a snapshot.

**Finding a spare core took three tries.**

1. More cores than ranks. That is wrong when agents share a machine, or have cores of their own.
2. The first thread's wait for a core, from `schedstat`, over a fifth of the time after a snapshot. In cow on one core it
   saw too little, and the cost stayed at 56-67. Then every thread's wait: a bound rank always looked crowded, and cost
   19-27 on a slow step with three cores idle. The helper was waiting behind the very thread that it had just woken.
3. Every thread but the helper, over a tenth, with eight calm snapshots needed to change back. The helper now wakes the
   faulting thread last, which also took that wait out of the reported stall.

`SCHED_IDLE` workers would say exactly what is meant. They were not tried: a starved Go thread can hold up the whole agent.

**What is still poor.** With no spare core, cow costs about 1.5 copies, and deferred with a slow step two, because the
workers take over after 10 ms without progress. Waiting longer would delay the save instead. `auto` takes cow even then,
for a pause 20 times shorter.

## With a real agent on the rank's core

`kedge bench save --nodes 4 --racks 2 --size 256MiB --mode copy --spare-cores 0 --diskless`, on an otherwise idle machine
of the same kind, paused the slowest rank for 51-114 ms against a `memcpy` floor of 38-43. The target is 1.2 times.

Timers inside the call showed admission at 0-3 ms, and the copy at 17-53 ms of processor time but 26-103 ms by the clock.
So the copy is at the floor, and the rest is the core being shared. A node holds back its own chunks during a copy, but
still receives its partner's and drains the previous checkpoint. Never counting a core as spare gave 62-66 against 51-77.
The whole agent at nice 19 gave 78-99 against 83-114, and a cost of 573-722 against 795-859. Neither closes the gap.
Receives and drains now wait while a local rank is in its copy.

First checkpoints took 54-223 ms, and 1.7-2.5 s as the first run on a new VM. In the one such run that was timed inside,
the rank spent 0.7-0.9 s of processor time in the copy, presumably on page faults in a buffer not yet allocated.

## Copy first, then hash and send

Chunks used to be hashed and sent as they were copied. With bound ranks and real agents, that work took the workers' cores and
memory bandwidth, so the rank caught up with them. Where a core is spare, nothing is now handed on until the whole shard is copied,
and the workers may have all cores but one.

`go run ./bench costs --spare-cores N --interval 500ms --checkpoints 3`, diskless, 256 MiB a rank, on an idle 32-core AMD EPYC VM.
Two runs each, in ms. The stall is the median rank's time in write faults or `kedge_before_write`, at one checkpoint. `memcpy` by eight ranks took 81-85.

| Ranks, spare cores each | Mode | | Pause | Stall | Pause + slowdown | To saved |
|---|---|---|---|---|---|---|
| 8, 2 | cow | as it came | 1.4, 1.4 | 26, 32 | 385, 305 | 333, 388 |
| | | copy first | 1.5, 1.4 | 9, 2 | 167, 72 | 363, 341 |
| | | and more workers | 1.4, 1.4 | 2, 2 | 104, 120 | 363, 363 |
| | deferred | as it came | 0.3, 0.3 | 31, 29 | 205, 230 | 373, 340 |
| | | both | 0.2, 0.3 | 10, 7 | 61, 201 | 349, 362 |
| | copy | as it came | 81, 86 | | 144, 162 | 332, 359 |
| | | copy first | 65, 65 | | 94, 160 | 357, 348 |
| | | and more workers | 67, 76 | | 135, 243 | 360, 374 |
| | | no workers | 76 (one run) | | 189 | 354 |
| 4, 4 | cow | as it came | 1.5, 1.1 | 7, 4 | 32, 22 | 216, 191 |
| | | both | 1.4, 1.0 | 3, 1 | 26, 22 | 216, 193 |
| | copy | as it came | 47, 52 | | 54, 57 | 205, 199 |
| | | both | 37, 32 | | 47, 44 | 210, 192 |

The extra workers help cow a little and may hurt copy, both within the noise; cow is the default, so they stayed. Time to saved did not move, because
the agent is short of processor time and does the same work. Where a disk or the network is the limit, it should grow by the copy's time; that was not measured.

With a stall of 2 ms, what is left of cow's cost is not in the faults, so batching the lifts further could gain no more than that. It is presumably the agents'
use of memory bandwidth and of the cores' other threads, which every mode pays alike.

**The copy loop is at the memory's limit.** Best of seven, in ms for 256 MiB in 2 MiB pieces, on a busy machine:

| Threads | `memcpy` | `rep movsb` | SSE2 streaming (kept) | AVX2 | AVX-512 | SSE2, prefetched past the cache | SSE2, four streams |
|---|---|---|---|---|---|---|---|
| 1 | 25.7 | 28.3 | 17.0 | 17.0 | 17.6 | 15.3 | 19.0 |
| 4 | 68.7 | 67.7 | 46.3 | 46.6 | 46.8 | 46.2 | 47.1 |

[offers.md](offers.md) covers the wait for the agent, and first checkpoints.

## Last checkpoints

A program often frees its arrays, or exits, right after its last checkpoint. A copy survives that. A cow would be void,
and only on machines that grant userfaultfd. So `auto` copies for `KEDGE_REQUIRED`, and a destructor finishes a cow at
`exit`. It does not finish a deferred snapshot, whose regions may by then be overwritten stack.

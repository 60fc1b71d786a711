# A call that does not wait for its agent

**Problem.** Every checkpoint call asked the agent for a buffer. That took 0.7 ms with a spare core, 33 ms with none and 60-68 ms
at 64 ranks a node. Past `max_stall` the checkpoint was skipped: 9 of 22 where eight agents and eight ranks shared two cores, and
most first checkpoints of a dense node. The agent needed well under a millisecond to answer. The rest was its wait for a core or a lock.

## Options

| | Why not |
|---|---|
| Return before the answer, in cow and deferred | The first write needs the buffer, so the wait and the skip only move. No help to copy. |
| The rank copies into memory of its own when the agent is late | That memory is outside the cap. |
| Reserve the next buffer as soon as a checkpoint ends | At a cap of 1.25x that evicts the newest checkpoint for a whole interval, and restores come from the disk. |
| **Offer a buffer that can be taken back** | Chosen. Only this one was built. |

The offer is a buffer's ID in the rank's status page. Whichever side swaps it for zero has the buffer. Until then the buffer keeps
its shard, and the pool withdraws it to restore from it or to make room. A read that merely copies from it checks the word afterwards,
as with a sequence lock; otherwise a drain would have reported the rank's new bytes as damage.

What the answer used to settle had to go somewhere:

- **Refusals.** No offer stands while the caps, the disk, the backlog or a newer run would refuse the call, so the call still asks
  and returns the reason. If a refusal comes all the same, the copy runs its course into a capture that does nothing. To stop it
  would have taken a new message and a new race.
- **`KEDGE_REQUIRED` always asks.** It must wait for disk room, which the partner's copy can take between offer and call.
- **Advice.** The answer also meant that "checkpoint now" had been reset. The page now holds the last call that the agent has heard of.
- **A rank that dies after the swap** has sent no table, whose lock would tell when it stops writing. Its buffer is kept until its process ends.

## Sending is waiting too

With the offer alone, cow on four shared cores still paused for 5 ms (12.6 before; one run each, on a loaded machine). The message
woke the agent, and the scheduler gave it the rank's core. So a lazy call sends nothing: it sets a timer, and the helper sends a quarter of
a millisecond later, or at the first fault. The news that a copy has ended goes the same way. This shortens the pause and not the
cost: the agent's work is the same, and falls in the next step.

On an idle 32-core AMD EPYC VM, the slowest rank's later pauses, in ms, two runs each. The earlier figures are from other runs, with ranks unbound.

| `go run ./bench costs`, diskless | Before | After | `memcpy` |
|---|---|---|---|
| cow, 8 x 256 MiB, `--spare-cores 0` | 33 | 1.5, 2.2 | |
| copy, the same | 115 | 73, 103 | 85, 81 |
| `auto` (copy), 128 ranks of 8 MiB on 2 nodes | 60 | 31, 25 | |
| deferred, the same | 68 | 11, 6.5 | |
| One file of 64 KiB, with its write (tmpfs alone: 0.16, 0.11) | 2.5, on a busy machine | 0.41, 0.35 | |

With four ranks to a core, the median deferred call takes 0.12 ms. The slowest is one that lost its core to another rank or an agent.

## A dense node

`kedge bench save --nodes 2 --ranks-per-node 128 --regions 500 --size 4MiB --diskless --step 200ms`, on 16 cores at a load average of
30 to 130, with a counter in the call. The first checkpoint comes one step after `kedge_protect`.

| After | Ranks of 256 with an offer: first call | Later calls | First checkpoint |
|---|---|---|---|
| Offers of buffers that fit | 33 | 175-256 | skipped |
| Larger buffers too, since uneven ranks inherit each other's | 52 | 256 | skipped |
| Each rank's first buffer before any second one (dropped) | 97-241 | 170-256 | skipped in 1 of 2 |
| Allocation waits for a lull in mapping | 250-252 | 255-256 | skipped in 1 of 3 |
| A new size overtakes a preparation | 256 | 256 | saved in 3 of 3 |

The wrong guess was that the agent had too much to do. Goroutine dumps showed one `mmap` at a time, waiting for the address space's lock
behind the `madvise` calls that allocate pages, with the pool's lock held and the agent's behind it. A preparation took up to 2.7 s. The last few ranks had
asked for buffers halfway through protecting their regions, and could not ask again until those were allocated.

A profile of that agent also showed 11% in garbage collection, with 64,000 region names parsed at each checkpoint, 6% in reading every thread's
scheduler statistics, and 4% in reading `/proc/meminfo`. An unchanged list is now parsed once, bindings and the rank count settle whether a core
is spare where they can, and the free memory is remembered for 100 ms.

## First checkpoints

- The helper moved pages to huge ones until a snapshot was open, and so during the start of the call. Each of the call's system calls
  that needs the address space's lock could wait for one move. It now stops when the call begins.
- A rank that finds part of its buffer unallocated collapses that part itself. Plain faults would leave it on small pages for good.
- Fresh memory on a VM was touched at 250 MB/s, against 10 GB/s for a copy. A probe that finds no checkpoint now waits for the first buffer.
  That moves the time from the first pause to the start, once in a job's life. A restart does not wait, since every failure would pay.

`kedge bench save --size 256MiB --step 500ms`, which touches its state before it protects it and never probes, on an idle machine. Old and new took turns:

| Slowest rank, ms | Before | After |
|---|---|---|
| First pause | skipped, 55, 319 | 46, 13, 82; in two earlier runs 18, 18 |
| First pause + slowdown | skipped, 374, 380 | 194, 191, 208 |
| Later pause | 1.7, 1.7, 1.9 | 0.9, 0.9, 1.0 |

What is left of the first pause is presumably the copy of regions that are not on huge pages yet. One figure got worse: in `BenchmarkCheckpoint`, a first
`copy` with no spare core costs 16-42 ms with the next step, against 17-23. The cause was not found; the pause itself is the same.

## New pages in a call
A rank could take a buffer whose pages did not exist yet, and then paid for them in the copy, with no way to give up. It now maps all that the call will write before
it copies a byte, against the deadline of `max_stall`. Past that it skips, and its helper thread goes on. To skip at once whenever the helper was not done would
have lost the first checkpoint of every program that calls straight after its protects. Kernels before 5.14 refuse `MADV_POPULATE_READ`, and had left all pages to
the copy; they now get a read of each page. The table of a call is still new memory, about 100 bytes for each region.

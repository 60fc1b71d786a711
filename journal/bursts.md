# Working in bursts on a full node

**Problem.** On nodes that the job fills, 3e4d1b8 cost several times its agents' share of the processor. They worked in
pieces of some milliseconds on whichever core the kernel chose, and every rank waits for the slowest.

## Measuring
Wall time could not resolve the target. On the 32-core VM, runs with no agents took 2 to 60% over their ideal, because the
hypervisor took cores away. So each rank read its run-queue wait (`/proc/thread-self/schedstat`) around each step, and a step
was charged the most that any rank waited. That leaves out caches, bandwidth and interrupts. On a quiet 8-core VM it agreed with
wall time: 287 against 275 ms, and 136 against 131. Figures here are that charge, in ms for each checkpoint with its share of the
drain, without the pause and with the machine's own noise (3 to 20 ms unless given). They are single runs of `bench/coupled --nodes 2
--free-cores 1`, 7 ranks on an 8-core AMD EPYC VM, 20 ms steps, with the interval shortened to 3 or 4 s and the store sped up to match.

## What was built
- **Spread.** `sched.Do` locks the goroutine to its thread and pins that to the core that has done least, for one chunk. A pool
  of pinned workers was not built: the work blocks on sockets, so senders and receivers could starve each other of workers.
- **Beats.** With the default memory a replica does not fit, so the disk paces it. It now waits in a ring of a quarter of the
  state, whose room is handed out on multiples of a period since the checkpoint call. Periods are powers of two, so a slow
  disk's beats are among a fast one's, and no two clocks are compared. The ring opens early if the disk would run dry.
- **Packs.** The leader names one holder for each bundle when it chooses a checkpoint. All compress at once, to a nameless file
  (memory, if diskless) in hashed blocks. A spool never takes room that a checkpoint may need, and if it fails, the drain compresses again.

## Each change, 10 MB a rank
| Change | Before | After | |
|---|---|---|---|
| Spread, beats and packs, with the new cipher, codec and quiet leader, which were not measured apart | 287 | 136 | |
| Reuse scratch chunks and codec workspaces | 136 | 73-84 | Collections and fresh pages were a third of the agent's time |
| Time slices of 0.1 ms | 84 | 69 | At 1 ms steps 137 to 85. Time to saved 111 to 73 ms |
| Three times the cores as GOMAXPROCS | 69 | 69 | Removed |
| Go's monitor thread as `SCHED_BATCH` | 83 | 65 | Both with GOGC 100. It woke every 20 us, and was 13% of the agent's time |
| GOGC 100, not 25 | 95 | 65 | Both with that monitor. A noisy pair: the agents' time fell by a tenth, for 3 MB |
| Move a drain from core to core | 76 | 73 | No gain: see the mistakes below |
| Balance over the last 20 ms, not for ever; hash after the pauses | 128, 127 | 156, 114 | Lost in a noise of 70. The pause fell from 8-13 ms to 5 |
| Move a link-paced chunk on every 2 ms | | | Not measured here. On 24 machines a whole chunk had cost one core 2-3 ms in every step |

## Bursts against thin slices
Thin slices were the same spread with no beats and no packs. With 10 MB a rank the whole replica nearly fits the ring, and thin
was as good or better (78 against 84, and at 1 ms steps 111 against 137, before short slices). With 80 MB a rank, and short slices:

| | Before | Thin | Bursts | Bursts, as they are now |
|---|---|---|---|---|
| 20 ms steps | 1,229 | 439 | 366 | 237, where 3e4d1b8 had 1,207 |
| 1 ms steps | 1,765 | 602 | 482 | |
| Time to saved, ms | 528 | 258 | 258 | 183, and 549 |
| Agents' s a GiB, with the drain | 5.4 | 2.7 | 2.6 | 1.9, and 5.1 |

Most of the gain is the spread. Bursts gain a sixth more with two nodes, and should gain more with many, since thin work on
different nodes falls in different steps. Thin slices were removed. At one checkpoint in 80 s, 237 ms is 0.3%, and the agents'
time spread perfectly would be 222.

## Mistakes
- A drain that began while the ranks waited for a save saw a node that was not full, and compressed as it went for its whole
  length. A trace showed the codec on every beat of the store. The choice now outlasts a wait.
- Memory for a coder on each core was refused, and three coders on eight cores cost three times the even share. The ring and the coders
  now draw on the same chunks. With the fix above, that took the 32-core run from 308 to 174 ms (both under `perf`).
- Cores were balanced over all time. After a pack they differed by 14 ms, so the next slices all went to one core.
- With short slices, hashing took cores from ranks that were still copying, and the pause grew by a quarter or more.
- Refilling the store's socket on shared ticks gained a quarter (136 to 104, in a noise of 50), and nothing once the stand-in had beats of its own. Removed.
- Keeping two coders off one core, and balancing over 3 ms, gained nothing on 32 cores: 104 and 97, and 104 and 99, against 115 and 99.
- A rank could lend its core, or the agent run several threads on each. Neither was built: the first lengthens the pause, and at 80 MB
  the cost is within a tenth of the even share already.

## Other set-ups
`bench costs`, a memory-bound MPI job of 8 x 122 MiB on 4 nodes that fill one 8-core VM. Single runs, in ms; SCR's cost is its pause. The diskless
rows are from before the last three fixes.

| | Pause + slowdown | 3e4d1b8's | Restore | After a lost node |
|---|---|---|---|---|
| Diskless, with the drain | 197 | 1,189 | 55 | 135 |
| Diskless, no drain | 176 | 625 | 56 | 128 |
| The same, `--wire plain`, on a second VM | 62 | | 44 | 90 |
| SCR XOR on huge pages, on the first; on plain tmpfs, on the second | 149; 334 | | 65; 49 | 290; 343 |
| SCR partner on huge pages, on the second | 145 | | 50 | 225 |
| With a disk: `cow`; `deferred` | 599; 526 | 1,212; 1,188 | 65; 80 | 187; 395 |
| With a disk and a free core, 6 ranks on 2 nodes: `copy`; `cow` | 148; 219 | 314; 204 | 62; 55 | 206; 261 |

The restore's passes were left as they were. With a disk, a lost node's shards now come from the partner's disk, not its memory.

## What is left
32 cores, 4 nodes, 31 ranks x 10 MB, a checkpoint every 10 s, on a busy host without AVX-512: **1.2% at 20 ms steps and 1.4% at 1 ms,
plus a pause of 0.1%**, against targets of 0.5 and 1%. Wall time said 2.8 and 2.1%, where its runs with no agents differed by 7 and 2%.
Even perfectly spread, the agents' time there is 0.5%: the codec is two fifths of it, and wake-ups, which are dear in a VM, much of the rest.
About 15 ms of each checkpoint does not depend on its size. That is what tiny shards cost: with 100 KB a rank every 0.1 s, the job loses
13-16% where 3e4d1b8 lost 25-32%. No part of it is over a sixth: the Go scheduler, the leader, syncs, and a handshake for each push. Their pause rose from
1.8 to 2.6 ms, probably since the agent now takes the core as soon as it is told of the call.

`kedge status` estimates the slowdown from the agent's own time on a full node: spread work counts as its mean over the cores, and
the rest in full. Ranks' run-queue waits were not used, since they hold every other program's noise.

# An even beat

**Problem.** After the pause, a save gave each core of a full node about 270 ms of work, and held the job up by 680 to 1,100. The target for pause and slowdown together is 750. **It is missed:** they take 860 to 924, where 0.6.0 took 1,247 to 1,730 in the same turns.

Figures are from 32 Zen 3 cores with Linux 6.18, replayed at 1 ms, with the shapes of the performance page, unless they say otherwise.

## Long saves are no regression
One comparison had shown 8.6 to 19 s to saved, against 0.6.0's 4.9 to 7.5. In three more turns, with the disk's counters beside them, 0.6.0 took 16.5, 6.8 and 5.5 s, and the later build 4.6, 21.2 and 6.6.
Both wrote 19 to 21 GB in a trial. Each long save had the disk at 0.4 to 0.5 GB/s from its start, which for 8.8 GB allows 17 s at best. So the saves take 1.1 to 1.2 times what the link or the disk needs.

## Where the time went
We cut a save's record into beats. Of 618 ms, 270 was the mean core's work. The busiest core of each beat made that 504. The rest was small gaps between the beats.
`perf record -e context-switches -g` on two agents then named those:

- **A worker lost its core just before it slept,** in 225 of 316 sleeps. It asked for its processor time there, which makes the kernel notice that its slice is over. It came back at the next tick only to go to sleep, and Go's monitor stayed awake for it. It now asks after it wakes.
- **A sender's socket woke Go's poller whenever it ran dry,** 2.4 times a beat. It is now set aside, as a receiver's was.

Together those took the switches between the beats from about 300 to about 90 in 1.7 s.

## Giving a worker its core
A probe had a spinning thread and workers on one core, with 3.6 ms of work at each beat, on Linux 7.3.

| | One worker: median ms, and beats of 60 that ended late | Three |
|---|---|---|
| A slice of 0.1 ms, as before | 7.7; 60 | 5.7; 47 |
| The rank gets a slice of 100 ms, and the workers 10 | 3.7; 7 | 3.7; 8 |
| **A worker first waits in line** | 3.7; 4 | 3.9; 1 |

**Long slices** were the first idea. A worker then runs to its end, but it wins the core only if the rank has more than 10 ms of its slice left. So one core in ten starts late, and a large job has such a core at every beat. They would also change the user's threads.

**Credit** needs nothing of the rank. The kernel remembers across a sleep how long a thread has waited for its core. So a worker naps for 20 us as a batch thread, which takes no core by waking, stands in line until the next tick, and only then sleeps until the beat.
It costs the rank one gap of microseconds. Two and three naps gained no more than one. The loss before the sleep, above, had been earning such credit by accident, which is why naps alone took a save of 200 MB only from 485 to about 450 ms.
With the rank in a session of its own, and so another group's share, the probe gained much less.

## One tempo for a node
Each stream and each writer chose its own period. With a slow disk some were always on a quicker one, and each of their beats costs the job as much as a beat of all.
With every period fixed at 1/16 s, saves on a slow disk lost 770 to 790 ms, against 1,230 to 1,350, on a noisy host. But that would cap a core at 48 MB/s. So a quicker beat now needs a third of the node's workers to ask for it.

A quota of 2.5 MB for each stream and beat gained nothing beyond that: 750 and 840 ms. It was not kept.

## Each change
These are a first save's slowdown in ms, three trials each in turns, on a host that took up to 14 s from the guest in a trial. The disk was fast in all.

| | Slowdown | The mean core's work |
|---|---|---|
| None of the four | 1,027; 764; 632 | 332; 287; 259 |
| All but the credit | 660; 603; 577 | 261; 258; 249 |
| All but the tempo | 634; 715; 596 | 289; 305; 299 |
| All | 587; 560; 619 | 291; 282; 288 |
| None, with 100 MB and four times the link | 226; 278; 250 | 64; 71; 66 |
| All, likewise | 295; 312; 264 | 72; 76; 67 |

The two small fixes were not timed apart. On the fast link the changes gained nothing, and may have lost; those three trials had the busier host. Its saves took 1.0 to 1.1 s, against 0.9 to 1.0.

**The credit nearly went,** since its naps add 35 ms of work and its gain was inside that noise. But one machine's ticks come together on all cores, which hides a worker that loses its core. Many machines' do not.
So we replayed eight successive beats of a record on top of each other, as if they were eight machines. These are ms lost in 2 s of a save, on a quiet host.

| | One machine | Eight, overlaid |
|---|---|---|
| Release 0.6.0 | 289; 275; 274 | 557; 544; 507 |
| Without the credit | 252; 261; 252 | 541; 562; 484 |
| With it | 228; 219; 238 | 450; 426; 471 |

## What is left
The pause is 300 to 350 ms and the beats' own work 280, so 750 needs beats that are nearly even. The busiest core of a beat still does 1.6 times the mean, and we did not find why a quota does not lower that.
Idle agents cost 0.12 to 0.13%. In a profile, a follower's time was 37% its heartbeat, 34% its soundings and 15% Go's scheduler, and the leader took three times as much. We saw nothing cheap to remove.
Since an idle agent still runs, the question for many machines was not asked again.

## Other state, bindings and peers
One quiet trial each gave 876 ms for state by value, with a pause of 376, and 1,243 ms for open water, with 2.7 s of the agents for a GiB. The first has the C calls that Fortran and Python make; neither language was itself in the loop.

The rest ran on a machine with a load of 25 to 85, three times in turns.

| Three nodes of two ranks, at 1 ms | Lost, % | A later checkpoint, ms | Idle, % |
|---|---|---|---|
| Kedge, in memory, 156 MB a rank | 0.68-1.14 | 140 and 169 of slowdown, as medians | 0.53-0.64 |
| SCR 3.1.0 | 0.55-0.90 | 832-1,362 | 0 |
| Kedge, with a disk and a limited link, 78 MB | 0.82-1.00 | 212-241 | 0.59-1.18 |
| SCR | 3.09-3.37 | 2,389-2,617 | 0 |

In memory the target of half is missed. The load makes idle agents dear, and the first save's new memory cost 2 s, which the benchmark counts for three saves in ten.

| Milliseconds, for 64 MiB a rank | 0.6.0 | Now |
|---|---|---|
| VeloC's pause: memory; a file | 6-13; 53-87 | 11-19; 49-81 |
| SCR's pause, with a file for each rank that also goes to the prefix | 221-378 | 238-283 |
| A restore with no outputs | 69-154 | 59-117 |
| With 250 MiB of rows in `kedge_output_path`; in `--output` | 968-2,063; 700-846 | 948-1,120; 858-3,219 |

VeloC's pause for memory was 3 to 6 ms longer in each turn, which was not traced. The worst cost is the restore of outputs, about 4 s for each GiB of saved rows. It was not mended.

## The nodes' writes to disk
A save writes each packed byte twice, on its own node and on the partner. Nothing here raises that, and a spare now writes its first copy packed. These ways to lower it were weighed on paper.

| Way | Writes | Why not |
|---|---|---|
| Keep the owner's copy in memory | Half | It takes half a state more for each kept checkpoint, and a power cut would leave one copy |
| Write the owner's copy only when the next call needs its buffer | The same | Every checkpoint but the last is followed by a call |
| Parity over eight racks in place of a partner | 56% | A lost node is then rebuilt from seven links, and every save reads and codes more on full cores |
| Write only what has changed | The same | The whole state changes in each step |
| A longer `--interval` | In proportion | Twice the best interval loses a quarter more to checkpoints and redone work. It is the one way that a site has today, beside `--diskless` |

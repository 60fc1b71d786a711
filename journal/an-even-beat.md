# An even beat

**Problem.** After the pause, a save gave each core of a full node about 270 ms of work, and held the job up by 680 to 1,100. The target for pause and slowdown together is 750.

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

## The nodes' writes to disk
A save writes each packed byte twice, on its own node and on the partner. Nothing here raises that, and a spare now writes its first copy packed. These ways to lower it were weighed on paper.

| Way | Writes | Why not |
|---|---|---|
| Keep the owner's copy in memory | Half | It takes half a state more for each kept checkpoint, and a power cut would leave one copy |
| Write the owner's copy only when the next call needs its buffer | The same | Every checkpoint but the last is followed by a call |
| Parity over eight racks in place of a partner | 56% | A lost node is then rebuilt from seven links, and every save reads and codes more on full cores |
| Write only what has changed | The same | The whole state changes in each step |
| A longer `--interval` | In proportion | Twice the best interval loses a quarter more to checkpoints and redone work. It is the one way that a site has today, beside `--diskless` |

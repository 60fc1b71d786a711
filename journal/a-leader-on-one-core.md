# 8,192 nodes under a leader on one core

## Problem
The goals are a commit within 0.5 s of the last copy, half a core on average, and a save within 3 s of the leader's death.
Earlier figures gave the leader every core of the machine, which it does not have beside a job. `kedge bench control --cores 1` gives it one thread.

## The floor
A profile on a loaded machine gave about 20 us to send a message, most of it in the kernel, 14 us to take an answer, and 0.35 ms for a handshake.
So heartbeats take 28% of the core, telling all nodes at least 0.16 s, and a successor's handshakes nearly 3 s. Steps took another 26%, mostly for a drain's news.

## Changes
1. **The roster is counted only when it changes.** That was a fifth of a quiet step, by the profile.
2. **While no rank waits, the leader rests for 15 steps' time, not 3.**
3. **Each node of a large cluster keeps a silent link to the voter that would stand first.** That takes the handshakes out of the failover.
4. **A successor's first step waits for most nodes.** A trace showed it placing partners among the first 200, and then telling everyone anew about once a second.

The first two bear on the load, and the last two on the failover. The runs that were to part each pair were lost, so none has a timing of its own.

| 32-core VM, three runs | 0.4.0 | Now |
|---|---|---|
| Leader, % of a core; a checkpoint in 50 s for 0.4.0, and in 40 s now | 49, 56, 58 | 39, 40, 39 |
| Last copy until the first node hears "saved", s | 0.42-2.17, median 0.98 | 0.37-1.87, median 0.72 |
| Leader killed, to saved, s | 7.7, 7.9, 8.1 | 3.3, 2.8, and a run that was cut off with no figure |
| Leader frozen, s | 12 or more | 13, 16 |

The two columns are from separate sittings, with two or three swarms on the machine at once. The medians are of 31 and 43 saves, too few for a 99th percentile.
A run's first save is nearly always its slowest. That time includes the store's confirmation and the keepers' syncs; the commit itself was not timed apart.

With 1,024 real agents (`test/measure/resume-at-scale.sh`), a save followed a killed leader in 2.8, 1.1 and 1.3 s, and a killed rack in 9.0, 7.5 and 6.6 s.
The first run's host was busy. 0.4.0 took 2.8 and 7.1 s, in one run straight after it. Nothing was tuned for the rack. At 256 agents, half of its time went
in ending the ranks and starting them one by one.

## What failed
Two sittings gave no figure for the new code. In the first, the emulator died with thousands of members syncing their directories at once, by our reading for want of threads.
They now start in waves. In the second, five swarms shared the machine, and all ran into the time limit.

## Not built
Relays in each rack, or beating half of the nodes at a time, would cut the heartbeats. The load does not need that, but the time to saved probably does:
a heartbeat holds the core for a quarter of each second, and each of a save's four steps can fall behind one. The step that saves also works out every node's orders before it sends any.

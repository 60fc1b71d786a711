# One clock for the whole job

## Problem
A job that meets at barriers pays for work on any node, so work is cheapest when all nodes do it at once. With steps of 1 ms,
"at once" means well under 0.1 ms. Chores used multiples of the wall clock, and that fails twice. Sites keep their clocks
within some milliseconds at best. And Go's timers are not that exact either.

## Finding the leader's clock
- **Rely on NTP or PTP.** Not ours to set up, and a user cannot tell when it is poor. Not built.
- **Work when the heartbeat arrives.** It needs no clock, but gives only one period. A leader also needs about 25 µs of processor time for each heartbeat
  that it sends, so thousands do not leave together. Not built.
- **The quickest round trip of the last few, as NTP has it.** It needs both directions to be quick in the same exchange, and a second filter for drift. Not built.
- **Bounds.** Chosen. No message arrives before it is sent, so each gives a bound on the offset from one side. The clock is the
  line that keeps furthest from the bounds of the last 64 s, and its slope is the drift. Slow messages are loose bounds, and change nothing.

Every frame on a link gives the times of the frames before it, so no message was added, and `kedge run` follows the same way.
A sender reads its clock just before the system call. The kernel stamps arrivals (`SO_TIMESTAMPNS`, which needs no privilege).

This is the error against the leader for 32 members in one process, with clocks 0, 2, 50 and -50 ms off, on 32 cores under a load of about 120. Each cell has the median and the worst, in µs.

| | Arrival as the reader saw it | As the kernel stamped it |
|---|---|---|
| 2 to 4 s after the start | 36; 7,000 | 0.2; 7.5 |
| 5 to 15 s | 22; 746 | 0.2; 1.6 |
| 15 to 45 s | 6.5; 381 | 0.3; 1.7 |
| For 30 s after the leader stops | 8.5; 871 | 0.3; 1.4 |

That is loopback, which is as quick one way as the other, and one crystal. A real network adds half of the difference between its two directions.
`follower_test.go` plays delays of 20 to 60 µs, drifts up to 100 ppm and queues of 20 ms, and the error stays under 50 µs.

The model found two mistakes:
- Two messages a second apart say little about drift, so the slope resisted change. At 100 ppm the bounds then crossed within two seconds, the older were
  dropped, and the drift was never learnt: 250 µs off. The slope now gives way when the bounds cross.
- A new leader is busy, and its first bounds are far apart. Taking their middle moved a good clock by 7 ms. A clock now knows how exact it was when it was last set,
  and vaguer bounds only move it as far as they prove.

A new leader runs on with the line that it followed, so the beat keeps its phase. It does not follow its own session, which would feed any bias back for ever.

## Waking on time
Go sleeps in `epoll_wait`, in whole milliseconds. On the same busy machine, a wait for a beat ended 810 µs late at the median and 1,260 at the 90th
percentile. With a timerfd it was 131 and 464, most of it the wait for a core. Tests that simulate time keep Go's timers.

A correction comes with the heartbeat, right at a beat. One of a few microseconds backwards would bring the same beat twice, so a beat less than 50 µs away counts as past.

## What woke off the beat
`perf record --switch-events` on the agents and `kedge run`, with each wake-up's time taken modulo a second:

- Agents with clocks 2 and 50 ms off woke with the others, apart from the one wait that each had begun before its first heartbeat.
- `kedge run` woke 0.25 s after each beat, for a Go timer that it had reset. A command that waited pinged the leader at moments of its own. Both now use the heartbeat and a timerfd.
- Raft's ticks, which run only while a word is overdue, now fall on the beat.
- The library's thread sleeps with no timeout between checkpoints.

Not every wake-up matters alike. One on a single node, such as the end of the lease's write, costs the job its own length once. The same on every node, at moments of their own, costs it in every step.

## What is left
The leader of 2,048 emulated nodes takes about 55 µs for each node and heartbeat, spread over its cores. Two fifths are system calls, and no other part is over a tenth.
A spare takes that off the ranks. Heartbeats could also be sent ahead, below the socket's low-water mark, and be read on the beat. That was not built: it would save a node's wake-up
of about 0.1 ms only in the few steps that the leader's sending spans.

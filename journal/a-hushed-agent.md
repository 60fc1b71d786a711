# A hushed agent

**Problem.** Idle agents cost full nodes 0.2 to 0.3% on one machine, and many times that on 96. The target was 0.02%. **It is missed:** they now cost 0.11 to 0.14%.

## The floor
A heartbeat is one wake, one read and one write. After a second's sleep on a virtual machine, whose caches a rank has had, that takes 110 to 200 us. A leader of four needs 400 for its sends and answers.
So the heartbeat alone is at or over the target. We kept it, since nothing else finds a frozen node as soon. The kernel answers keepalives for a frozen process, and a word from the ranks' library would need a wake of its own.

## Where the time went
`perf record --switch-events` on four agents, for 20 s. The times include the profiler's own.

| | Stays on a core, a second | Time, ms a second | Of the samples |
|---|---|---|---|
| A follower | 8-11 | 1.1-1.8 | 23% soundings, 20% the heartbeat and reports, 17% one collection, 18% Go's scheduler, 4% its monitor, 3% memory, 2% the socket |
| The leader | 30 | 3.0 | 24% its step, 19% Go's scheduler, 11% soundings, 10% heartbeats, 8% the store, 6% the monitor |

Only two of those stays were asked for. Each goroutine that readied another had Go wake a second thread, on another rank's core, which spun and slept again. Each ordinary system call woke the monitor, which then came back at the next few ticks.

## What was built
An agent is hushed while its node is full and the ranks want their cores at least three quarters of the time. Waiting for a core counts as wanting it, so a busy machine gives the same answer.

- **One thread.** GOMAXPROCS is 1 until a call comes or a worker starts, and for a second or two after. A leader of more than 16 nodes keeps all of its threads.
- **Chores wait for the call,** or for a minute. The scrub alone was 10 ms in 10 s.
- **Soundings are 2 a path, and not 12,** until either end misses one. A path that loses 5% is found about 4 s later.
- **The leader skips its step** until the lease is due, unless work is under way or a node is away or sick. News still wakes it at once.
- **Memory is read by raw calls.** It is read as often as before, since it guards against the kernel's killer. With 128 ranks and 30 GB free that is eight times a second, which no run here has measured.

| | Before | After |
|---|---|---|
| A follower's stays, a second | 8-11 | 1-2 |
| Its time, ms a second; only the first was profiled | 1.1-1.8 | 0.3-0.5 |
| The leader's time | 3.0 | 0.6, and 2.5 more every 5 s |
| An agent's share of a core, %, on 32 quiet cores | 0.12-0.17 | 0.058-0.066 |
| The job's loss there, replayed at 1 ms, % | 0.20-0.29 | 0.11-0.14; and 0.15-0.24 on a busier host |

The last two rows are three trials of 20 s each, in turns with 0.6.0. The five changes were timed only together; the shares above bound each one's gain.
A model that had not written the code froze a hushed node, which was noticed in 1.7 to 2.1 s, and a hushed leader, in 1.8 s.

**The benchmark's idle window changed too.** Its 2 or 3 s came just after the start, which has 12 to 25 ms of work that never comes again. That read as 0.4 to 0.8%. `--idle 20s` still counts some of it, for both builds.

## What stands in the way
In one trace an ordinary beat cost the job 0.6 ms, and every fifth 2.4 to 3.2, for the leader's step and the lease. So nearly all that is left is the leader's, and a job with a spare node has its leader there. The benchmark has no such node.
While a drain runs, the agent has all of its threads, and the two together cost what they did: 0.39 to 0.52% against 0.42 to 0.50.

These were considered and not built:
- Sounding in the heartbeat's own wake would save about 70 us.
- One segmented send for all datagrams would make a virtual link lose them all or none.
- `inotify` for the socket would take one of a user's 128 instances from `--watch`.

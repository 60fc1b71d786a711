# Slow syncs, slow saves, and whom to blame

## No cluster formed with a 2 s fsync

A claim is visible after its first sync, but its agent leads only after several more. The lease lasts 3 s, so each claim was
fenced by the next.

- **A longer lease** would slow every recovery from a lost quorum.
- **Doubling the lease with each claim that came to nothing** needs no message, but wastes about two claims first. Not built.
- **Ask the claimant (chosen).** Rivals already dial it several times a second. It now answers that it is still at the store, and they
  start their wait again. A dead claimant answers nothing, so no failure takes longer.

With every fsync delayed by 2 s under `strace`, two diskless agents had a leader after 24 s. Four agents with disks, delayed
there too, had one after 33 s and one claim; the first probe took another 32 s, and three saves took 12 to 14 s each.

The lease also carries the time that its last renewal took, so that a second allocation does not take a slow store for a dead one.
That was wrong at first: a renewal that spanned a freeze made the lease last a minute. Four of 2,500 simulated seeds
saved nothing in time for it. It now carries the quickest of three.

## The deadline

40 GB at 1 GbE takes 320 s, against a deadline of 120 s. Three times the last save's time does not help a first save, which has
none. So nodes report a high-water mark of bytes hashed, sent and written, and an attempt is not cut off while that rises. A
mark, since a push that starts over again and again would count as progress for ever.

The first version took any node's progress. A test with one rank that calls 5 s late then saved instead of skipping, because the
punctual nodes had moved. Now every node that the attempt waits for must be moving.

## Dead nodes

A dead node leaves the roster after twice the restore wait, so that majorities and restores stop counting on it. It left the
status with it. The healthy nodes then filled up with attempts that could never commit, and their skips named them.
Absences are now in the catalog, apart from the roster, and a skip for room is put down to the run's dead node. The same list lets a new
leader report, once, the nodes that died with the old one: they never had a session with it to lose.

A new epoch waited for absent nodes before a run could begin, and the run's probe then waited again. The wait now counts from the
probe. With most voters and both copies dead and a wait of 10 s, the job resumed after 17 s; the rest is the lease and the time to reconnect.

## A job's first call

Three of four skips in the runs of 1,000 nodes were a new job's first call. A rank that is told "no checkpoint yet" stays in its
restore round, and ranks in a round got no offer of a buffer. So that call always had to ask an agent that its ranks were starving.
It now has its offer before the probe is answered. A test makes the call with the agent's lock held.

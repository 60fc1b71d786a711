# The whole job's runtime lost

## The problem

Release 0.4.0 worked the cost out from one epoch's events. A model tried the dashboard in a browser, and found that "18.10%; 4 failures" became "0.34%; 0 failures" in the next allocation, that a clean stop of 25 s read "38.66% redone", that a frozen node cost nothing, and that a finished job had no figure. The largest real loss, the change of allocation, was not counted at all.

## The design

`format/timesheet` has seven accounts, of which one is open. Time enters only through `Pass`, and every other operation moves it, so the sum is the wall time whatever the leader gets wrong. `coordinator/timekeeper` chooses the open account. No decision depends on either.

**Each record says how much work it holds** (`work_ms`). A restore sets the work to that, and the difference is redone. That one rule covers failures, fall backs, two restores of one checkpoint and rollbacks in both directions. It also mends a sheet that the store never got, since the checkpoint proves the work. The alternative, subtracting the checkpoint's time of day, counts stops and earlier failures twice, and compares two machines' clocks.

| Where to keep the sheet | Extra writes | Age after a power cut | |
|---|---|---|---|
| A file of its own | One every few seconds | Seconds | Not built: it needs its own fencing |
| The notice of `kedge run` | Few | Hours | Not built: not every job has one |
| The store log alone | None | Up to a drain | Kept as the fall-back |
| The lease, copied into the next claim | One early renewal when a run stops working | 5 s at most | Chosen |

The sheet is under 2 KiB with its last ten failures. It enters the commit log when something happens, and not as time passes, so the voters still rest.

**Clocks.** One leader uses its monotonic clock. A voter notes when it applied the sheet, so a change of leader compares no clocks either. Between epochs there is only the time of day. A skew then lands in the queue or the wait for nodes, and never makes time negative.

**What the leader cannot tell alone.** `kedge run` adds three things to the status requests that it already makes: its age, which separates a model's set-up from the queue; the run whose launch failed, since a watched program's watchers close cleanly; and when a watched set was written. Nodes report the time in `kedge_wait`. Sampling their "waiting" flag once a second could not resolve a wait of 50 ms.

## Against outside clocks

`test/measure/runtime-lost.sh`, one run each on 32 shared cores with a load of up to 300. The faults are a dead node, a dead leader, three racks of five, a freeze, a stop, a new allocation, a power cut and a rollback. The figures are from the store after the end.

| Job | Outside | Kedge | Error | Worst on the way |
|---|---|---|---|---|
| Library | 67.3 s | 66.3 s | -1.4% | -1.5% |
| Waits for each save | 67.6 s | 66.4 s | -1.8% | -1.8% |
| Watched | 91.2 s | 85.7 s | -6.0% | -9.2% |
| Three hand-overs, two resumes on the same nodes | 18.8 s | 17.3 s | -7.7% | -7.7% |

Hand-overs alone were within 2%. Each exit of `kedge run` hides about 0.5 s, in which its agents end. A watched launch hides its own start-up.

The simulation times its ranks itself, through eight faults for each seed. In 200 seeds the median error was 0.2%, and the worst 8.5%. It compares the loss and the queue together, since its launcher tells the leader nothing.

## Wrong guesses

- A watched checkpoint was dated from its call. But a set is saved only once the next has begun, so the first real run was 42% short. The newest set now gets its true time, and a record, which is written before that is known, gets the lag of the set before.
- All the time after a lease's last renewal went to the queue, which hid 4.3 s at one power cut. Half a renewal now counts as run.
- The first outside clock took any barrier over 5 ms for a loss, and on a loaded machine was 14% above Kedge, the power cut included. The barrier is now part of the step. So this clock does not see slowdown either.
- A lone leader that was frozen with its job counted the time as work (22% short in one seed). A leader that takes no step for ten heartbeats now books them as suspended.
- A run that outlived its epoch with half of its ranks frozen counted as working (10% short in the seed that was traced).
- Dating a failure back to the last leader's death was 12% over in one seed, since a new leader can take a run for broken for a moment. That was taken out. Such a moment still counts as a failure.

## What it cannot see

Slowdown through memory or the network, set-up after the restore, and a watched program's start-up and writing all count as work. A model with 300 s of set-up under `--watch` is therefore far outside the tenth. A hang counts as work until a restore undoes it. Ranks that compute on while their agent is away count as waiting. Without `kedge run`, set-up before the first call of a resumed job stands apart with the queue. The job's very first start-up is not counted.

## The page

A hung store is told from a slow sync by the lease, whose renewal then has no answer for 5 s. Events are listed by when they happened: a node's death goes before a rank's that was seen up to 3 s earlier. Failures come from the sheet, so they outlast an epoch. `rows_test.go` checks these in Chromium.

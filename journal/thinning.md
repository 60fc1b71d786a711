# Thinned retention

**Problem.** With the last two durable checkpoints, a model that went wrong yesterday has nothing to go back to. Users
asked for `2,6h:4,1d:7` and for every Nth step.

## Which checkpoints a term keeps

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| By age: keep those younger than count x spacing | One forward jump of the clock, or a week in the queue, expires them all. |
| The last of each period | The current period's choice changes with each drain, and "every 1,000 steps" would keep 990, 1,990 and so on. |
| Steps that are exact multiples | A job that checkpoints by time hits none. |
| **The first of each of the last N periods that have one** | A choice never changes once made, and a jump uses up one period. |

Periods are of a job clock, `Record.clock_ms`: the parent's clock plus the time since. Under one leader that time is
monotonic. [So it is](bugs/leaders-clocks-differ.md) within an epoch. Across epochs it is the difference of wall clocks, or zero if that is negative. Counting only running time
would need no wall clock at all, but a job that runs an hour a day would then get one "daily" checkpoint in 24 days.

What a rollback passes over is kept but not counted, as under the plain number, so a mistaken rollback deletes nothing at once.

## Drains

A spacing in time needs nothing: the drain always takes the newest, so each period gets one. A spacing in steps names one
checkpoint, which is then *owed* and takes the pins' turn. Owed ones wait on the nodes. Holding all of them would make a rule
that outruns the store skip new checkpoints, so at most eight wait, and fewer if the nodes' caps leave no room. The caps
are used rather than what is in use, because that lags behind each drop and the leader would drop them all in a row. That limit lost saved checkpoints, and [is gone](one-gate.md).

## A shorter rule

Starting agents without the flag, say for one `kedge drain`, used to cut the store to two. The options were to refuse such agents,
which blocks the rescue that they were started for; to pin what the old rule kept, which leaves pins to clear by hand and a hole
in the history; or to keep the rule in the store and let agents only add to it. The last was chosen. It makes lowering
`--keep-durable` take a command, `kedge keep`. A store of 0.1.0 has no rule, so the count of what it holds stands in, if that is
more than the agents' rule explains.

## Checks, and what went wrong

`go test ./internal/control/catalog -run Naive -rapid.checks 3000` plays 150 random saves, drains, pins, losses,
rollbacks, ten-year jumps and new allocations in each case, against the definition applied to the whole history. It found that one pass of collection is not
always the last: a second can free more. A leader collects at every step, so the test now does too. The model never disagreed on what to keep.

`kedge plan --runs 1 --work 240h`, which calls the same code, took 0.94 s of processor time against the release's 0.27. The first
guess was the reasons, which were built as text at every step. They became flags, and that gained nothing measurable. A profile showed that
the plan never swept its tombstones, so each log entry copied a growing list. With the sweep it takes 0.41 s.

For the default machine, `kedge plan` gives 224 TiB with `2` and 969 TiB with `2,6h:4,1d:7`. With `2,3000steps:5 --step 1s`,
where owed checkpoints take every other drain, the mean durable lag rises from 54 to 70 min and a node's disk from 298 to 671 GiB.
The plan first said 2.5 h, because it took an owed checkpoint, drained out of order, for the newest.

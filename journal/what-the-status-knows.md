# What the status knows of a job that is not running

## The problem

A model watched 0.6.0 in a browser, and found six wrong answers and [a campaign that died unseen](bugs/dead-campaign-looks-stopped.md). Most had one of three causes. The status did not know whether a `kedge run` was still at work. The leader did not know of failures that only `kedge run` saw. And the page was built from the leader's recent events, and not from the list of checkpoints.

## A start that fails

| Option | Outcome |
|---|---|
| Write the notice | Not built. The next `kedge run` acts on the notice: whether the job has finished, whether ranks were left behind, which nodes have the last checkpoint. A second `kedge run` that is refused would also overwrite the word of the one that has the job. |
| Add a field to the notice | Not built. That is a read and a write, with no lock between them. |
| A file of its own, written at a failure | It misses a process that is killed. |
| A file of its own, written from the start | Chosen: the *aside*. |

An aside names the notice that it follows, and stands only while that is the store's, so no clocks are compared to order the two. It is not written while the notice says that a `kedge run` has the job. Only the watchers read it, so it cannot change what a job does. "Starting" is repeated every 5 s and believed for 30, which does compare two machines' clocks. Errands write none.

A failed start has the state `gave-up`, and no new one, so that the rules that sites have already copied raise an alert.

## A relaunch, or a dead job

The leader now says how long it has not heard from `kedge run`. While no rank runs, that asks many times a second, so 10 s of silence is critical, where a killed one used to stay green for 15 minutes. A failed run whose `kedge run` is there is `recovering`, a warning that turns critical after 15 minutes. `kedge run` also passes on its count of failures since the last save, so a program that crashes just after each restore is not green in between.

The last failures vanished from the totals because the sheet went to the store at once only when the job stopped working. A launch that never worked waited for the next renewal of the lease, and the agents ended first. A new failure now goes at once.

## Recoveries booked as changes of allocation

The report said 8 to 30 s after lost racks, and had no script. The first guess was the leader's own rack. Ten variants on 0.6.0, with 36 losses of one to four racks, killed or frozen, with and without mpirun, booked none of it so. Reading then found two ways:

- `kedge run` told the leader only of launches that exited by themselves. One that it ended for a silent node was no failure unless the leader had seen a run break, which it cannot during a start-up. `lost-rack-booked-as-change.sh` shows this on 0.6.0. The supervisor now reports every failure that it counts, with its cause.
- If `kedge run` was silent for 3 s in a recovery, the time went to the queue, and only a flag in that leader's memory brought it back. A new leader, or a drain, turned it into a change of allocation. The flag is gone: time belongs to the recovery whenever the `kedge run` that speaks is older than the failure.

Whether the report saw one of these two is not known.

When the leader's own node freezes, the 3 s until the next leader are booked as work, and then as redone. The sum is right, and an outside clock calls them part of the relaunch.

## Node-hours

The sheet has one function through which all time moves, and that now also multiplies by the nodes held. So dating a turn back corrects the node-hours with it. `kedge run` gives the count, since only it knows which dead nodes the scheduler still charges for. The leader adds a successor's nodes from when their agents connect, and the donors' until they are released. The job's first start-up is in the node-hours, both as held and as needed, and is still no part of the runtime. A sheet of an earlier release is taken to have had no spares, and says so.

`test/measure/runtime-lost.sh` now counts the nodes from outside too. These are one run each, on a busy machine, from the store after the end:

| Job | Time lost, outside | Kedge's error | Its error in node-hours |
|---|---|---|---|
| Library, with eight faults and stops | 65.7 s | -0.9% | -0.4% |
| The same, watched | 66.5 s | -2.7% | -0.2% |
| Three hand-overs, and two resumes on the same nodes | 16.6 s | -7.4% | -2.6% |

The last misses about half a second at each exit of `kedge run`, in which its agents end.

## The page

The timeline's "only those kept" filtered the last 1,024 events. Making up rows for older checkpoints would have squeezed the timeline into its last pixel for a pin of last month, so a table of the leader's list replaced it.

With no agents, the page gets the very listing of `kedge list`, which looks for every file. That takes seconds on a large store, and the page asks every 2 s. So the listing runs in the background, and stands for twenty times as long as it took. The page then shows only what the store knows, and no stale card.

Commands in messages are set as code, but only those that begin with a known program, since a job's name may hold backticks. The server knows which part of a banner is a raw error, so the page folds that away without guessing.

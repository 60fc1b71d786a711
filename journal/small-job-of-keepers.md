# A small job of keepers

## The problem

A change of allocation was the largest loss in the projection, at 5.0 of 10.4%. The hand-over that was built for it needs two large allocations at once, which four of six sites' guides rule out. A trial by hand sent a job of 32 nodes by way of 4, and cut its standstill from 82.5 s to 20.9 s. It needed a signal by hand, since the old nodes waited for a resume that never came, and `--take-over` was dropped in silence for an errand.

## Keepers have no turn

| Place of the small job | Why, or why not |
|---|---|
| A member of the chain, with a phase of its own in the turn log | Every rule of `turns.Decide` would need a case for it: who may end the chain, what `scancel` of the holder means, who outlasts whom. Jobs with plain `--requeue`, or with no Slurm, would get nothing. |
| The user's script, submitted again with fewer nodes | Its steps before and after `kedge run` would run on the wrong nodes, and its `--signal` would stop the keepers at once. |
| **An errand that takes the job over, and that the chain knows only as a job to cancel** | One rule covers the way on: any `kedge run` that finds the job with keepers takes it from them. The turn log says "free", as after any stop. |

The keepers use the same supervisor as a model does, with one function in place of the launch. So they hand on, take back and recall by the code that the simulation already tries.

## When the job stops

Keepers make a *bid*, which stands beside the offer of a successor with a model. The leader alone judges it, since only it hears both launchers. A bid is judged by the nodes that are there now, so the loss of one keeper in 150 does not stop the job. An offer lapses with its first lost node.

The job's lead before its deadline is the lesser of two: that for the store, and that for the gathering. If the keepers' limit is near, the second grows until they have 1.5 drains left at the stop. So nothing has to be switched when they go: the lead is the store's again, and the stop is overdue.

The gathering's time is not measured beforehand. It is worked out from the median save, in which a partner took in one bundle. That includes the ranks' skew and the compression, so it errs towards stopping early.

## An end that was not planned

A job that has computed past the store's lead can no longer drain, whatever ends it. So a halt, a cancel, a give-up and a finish all drain in place while the keepers stand by, and go to them at the last moment. The first design sent every end to the keepers at once. That would have cost a finished job one more large allocation, only to exit with 0.

The keepers could have recorded the finish themselves. But then the job's script would never see status 0, and success would have a second definition.

## What it gains

`test/measure/keeper-job.sh` runs a chain on a private Slurm, with 16 nodes, 2 keepers, limited links and a slow store, in Halyard's proportions. The job stands still from one allocation's last step to the next one's first, without the queue. These are three runs each, side by side on a busy machine that they hardly load.

| A drain takes | Way | Stands still, s | Node-seconds of a change | Last step before the deadline, s |
|---|---|---|---|---|
| 32 s | The store | 64.6-65.8 | 1,033-1,052 | 95 |
| | Keepers that stand by | 17.8 | 413 | 49 |
| | Keepers that came just after the stop | 17.9, 18.6 | 323, 334 | 95 |
| 80 s | The store | 160.0-160.5 | 2,559-2,569 | 220 |
| | Keepers that stand by | 38.4-40.0 | 955-973 | 118-120 |

The target was a quarter. With a drain of 80 s it is 0.24 to 0.25, and with 32 s it is 0.27 to 0.28, since some 4 s do not scale. The floor is 0.21: an eighth of a drain to gather two copies of two checkpoints, and 0.29 of one for the model's start, which a cold read would have hidden. In these short allocations the margins are 15% of the whole, and so most of the time that is left at the stop. At Halyard they are 3 minutes.

The first figure for the store was 97 s, which flattered the keepers. The page cache had taken the whole of a drain that was then given up, and the last one waited behind it. The agents now keep to the store's rate themselves.

## To stand by, or to stop at once

A site charges for the time that is used, and not for the limit. So to compute past the store's lead saves no node-hours, and the keepers' idling costs some. What it buys is more work for each wait in the queue. Both are built. These are projected, in percent of the node-hours, with two thirds of the set-up remembered.

| | No keepers | Shrinking | Keepers stand by | Keepers at once |
|---|---|---|---|---|
| Halyard, with 10 minutes in the queue | 9.1 | 7.4 | 6.1 | 5.8 |
| Halyard, with 33 hours | | 7.4, and 318 days | 7.7, and 310 days | |
| The largest sites, with 10 minutes | 11.8 | 10.3 | 10.8 | 10.1 |

So a small job pays where the next allocation reads it, or where the site lets no job shrink. Standing by is the default, since sites with long queues are the rule. At the largest sites the room in memory decides the number of keepers, a fifth of the nodes, and their idling is dear.

The goals were 5, 3 and 6%. With no change of allocation at all, Halyard's other causes come to 4.2%. The cold read alone is 2.4%, and the model's start at each allocation 0.7%.

## What the tests found

- The first end-to-end run lost its checkpoint. A supervisor with no launch takes another allocation's status for a rival, so the keepers left in the middle of handing on. They now count as begun once they have the job, and nothing makes them start again.
- A model that tested it lost a checkpoint with one stall. The large job was released within 0.2 s, the keepers' launcher saw no status in that time, and then took its own allocation for a rival and left. A successor with a model cannot miss that, since its donors stay until it has resumed. So the donors of keepers now stay until the keepers' launcher has spoken, and whatever ends it before then leaves the job with them.
- The keepers' launcher repeated its bid only while all of its nodes were there, so the loss of one ended it after all.
- A next job whose first look, of one second, missed the keepers' leader found the store in use, and went back to the queue. A store that keepers are filling makes that likely. It now asks the store and Slurm too, and begins again if it meets them later.
- In the first measurements no keepers were submitted at all. The estimate of a drain rose by a fifth in one step, which took the stop from beyond the time for the call to the past. They are now called at the stop at the latest, and can take over in the middle of the last drain.
- A job that started just as drained keepers left waited 34 to 64 s for them to return. A successor now names no donor if the lease says that the other allocation has ended in order.
- Once the job was ceded, the keepers' agents left the lobby one by one, and the old leader then called the rest too few. Their launcher could have ended at that word. The simulation found it in seed 65.
- Keepers that only just had the room were accepted, and refused after the job had stopped. Room is no longer judged anew from the stop on.
- Keepers were first refused whenever they had less than 1.5 drains left. A stall of the store in the last minutes would then have stopped the job and barred its only way out. Any that outlast the job now count.
- Keepers on nodes that the job had used before never got the room that they had announced. Copies from earlier allocations stay until an epoch has begun a run and saved, and keepers do neither. The long fault scenario stood still in its twentieth round, on full disks. A cession now says whether the old epoch had saved. If so, it has named all that is kept, and keepers drop the rest as that epoch would have. To subtract those copies from the announced room was the other way. It deletes nothing, but a partition for small jobs would have been full after a few allocations.
- When the large job took the job back from lost keepers and then ended, they stayed in the store log as donors, and three later allocations waited for them. It now releases them before it leaves.
- One bug was older than keepers. In a new allocation of tight diskless nodes, a first save that went through the store and was cut off by a relaunch left copies that nothing accounted for, and no restore had room again. A run that began in this epoch can have no record elsewhere, so its copies now go.

## Flags that do not apply

Release 0.6.0 says that a model's flags do not apply to an errand, so a script may pass them, and a refusal would break it. They are now named in the log. `--take-over` is refused, since the command would do something else than was asked. The list is of the flags that do apply, so a new one is reported until someone has thought about it.

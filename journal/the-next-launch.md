# One choice of the next launch's nodes and size

**The problem.** Five functions each had their own idea of a fit node: the count for `--sizes`, the count for growing, the list of sick nodes that could be cured, the replacement itself, and the judge's question whether a node could be replaced.
Where two differed, a job was told that a node was evicted, kept it, and had each crash forgiven. A [slow spare](bugs/slow-spare-bars-shrinking.md) and [an ensemble with no spare](bugs/member-crashes-thirty-times.md) each led to 30 launches on a bad node.

**The rule.** Nodes have five grades: well, ailing, suspect, hopeless and gone. A node gives its slot only to a spare of a better grade, and the worst node chooses first. The size is the largest that fits on the nodes that are better than hopeless.
`sizer.next` applies that to a copy of the layout. A launch takes its answer, and every other question is the same call on other terms:

| Question | Terms |
|---|---|
| Is a running job worth a relaunch for a sick node, or to grow? | Only spares that are well join. |
| Can a crashing node be tried? | It is supposed hopeless. The size stays, and no spare joins that has failed a launch itself. |
| Can a slow node be tried? | It is supposed ailing. The size stays. |
| Can the job shrink to get past a node? | It is supposed hopeless. |

An ensemble cannot answer before it has tried to claim a node. So the judge also looks at what was launched: an evicted node that is still there has had no experiment, and its crashes count.

## What we weighed
- **Shrinking in place of a slow spare.** A node that is 1.3 times slower costs the whole job 23%, and a smaller size may cost less. But Kedge knows neither figure in advance, and most jobs have no sizes. We took the rule that serves both kinds of job. A job with sizes may therefore run slowly where it could have shrunk.
- **Letting a suspect spare be tried for a crashing node.** By the grades alone it would be. But the judge gives each slot one experiment, so a second failure there would end the job with 70, where it now leaves with 75 for an allocation with new spares.

`TestACrashIsForgivenOnlyIfTheNextLaunchHasOtherNodes` gives 200 jobs four random faults each, with and without spares, sizes and an ensemble, and bounds their launches on the same nodes. It failed before, and passes on 2,400 seeds.
A job that stays on a node that is evicted as hopeless does not count it when it asks whether to grow, so it no longer stops for a size that the relaunch would not take.

## A crash that was a hang
If a model has its own time-out, [the rank that dies first is one that waited](bugs/timeout-blames-the-waiting-node.md).

- **Examining the living ranks at the crash** was the proposed fix. It cannot work, since `mpirun` and `srun` end them before the supervisor hears of the crash.
- **Examining any job that is unusually silent** misses a model that calls Kedge every five minutes and times out after two.
- **We examine from the launch after a crash until the job saves,** at first without a break, and later every 15 s. A job that never crashes pays nothing.

A rank that reads its input is in uninterruptible sleep too, and must not hide a node that really crashes. So a sign that may have such a cause counts only if the crashes do not keep to one node, or have followed that node's ranks to a spare.
Our first version then left the waiting node blamed, in 1 of the first 5 seeds, when two crashes began there by chance. It is now cleared as soon as the same hang has been seen twice.
A job that saves in every launch before the node hangs is never examined. It does get on, and the waiting node is tried and cleared.

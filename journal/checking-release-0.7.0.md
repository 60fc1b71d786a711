# Checking release 0.7.0 against its promises

A model that wrote none of the product's code made this check. It recorded what ranks, launchers and operators sent and got back while it broke things, and a checker judged each record. Neither shares code with Kedge, and neither is in the repository. Every job ran under the real `kedge run`, on 6 to 12 made-up hosts.

## The promises

The brief's five promises are within [promises 1 to 8](../docs/promises.md). Promises 1 to 9, 11, 13, 15 and 16 were judged as [before](checking-keepers-and-recoveries.md), and these were taken from the features' pages.

| Page | Promise | How a record is judged |
|---|---|---|
| [Shrinking](../docs/reference/shrinking.md), [keepers](../docs/reference/keeper-job.md) | Nodes that are let go owe nothing. | Most are wiped at once, and that excuses no loss. The others come back with their used disks, often as keepers. |
| The same | A job that stops has drained or handed over, and keepers end. | The store's log must have the newest checkpoint at the exit, and the pins if keepers exit with 0. |
| [Rows](../docs/reference/rows.md) | A saved checkpoint survives any one row. | A row counts as one domain, and faults fall on whole rows. |
| [Bad nodes](../docs/reference/bad-nodes.md) | A node whose ranks crash is evicted, and no healthy one is. | Each "evicting" and each "lost" in a log needs a fault on that node. |
| [Fewer nodes](../docs/reference/fewer-nodes.md) | A smaller job gets exactly the saved cells. | Every cell and halo is compared, and the size must be a named one. |
| [Set-up](../docs/reference/set-up.md) | All ranks recall or all compute, and nothing stale is recalled. | Digests are compared. The source must be of the same `kedge run` and size, with no rollback or `kedge relaunch` since. |
| [Legs](../docs/reference/workflow.md) | Only the next leg runs, and status 0 means that its end is durable. | A tool asks for legs in and out of order. Each run must start within its leg, and the store must have had its last step. |
| [Archives](../docs/reference/archive.md) | Whatever is listed is whole, and the same command finishes the rest. | The command is killed, run twice at once, or loses its disk's power or room. The power is also cut after each status 0. Each listed checkpoint is then exported, or a job resumes from it. |

Nodes were killed, wiped, frozen, cut off or given old disks, and lost what they had not synced. The store hung, filled up and lost its power. Meanwhile an operator pinned, unpinned, verified, drained, exported and rolled back.

## The final records

Seven records on new seeds were made after the last fixes, on the code of "journal: tell of the plant that a lost rack could miss". They ran side by side for about ten minutes, beside up to five scenarios of the fault suite. The machine's 32 cores were 38% busy on average, and 69% at most. Five had shards of tens of MB, up to 51. One was diskless, and one had 12 nodes whose keepers gathered slowly.

| What | Count |
|---|---|
| Episodes, and faults | 165, and 294 |
| Checkpoints saved, and durable | 1,064, and 527 |
| Restores, and shards compared | 266, and 1,677 |
| Jobs left to a small job of keepers | 31 |
| Small jobs with one late node, and that were late as a whole | 11, and 4 |
| Shrinkings, and times that keepers were added or replaced | 30, and 16 |
| Evictions, and verdicts that nodes were lost | 10, and 73 |
| Launches with fewer ranks | 21 |
| Set-ups recalled, and computed | 57, and 320 |
| Legs with status 0, and refused | 23, and 9 |
| Archive commands, and those interrupted | 142, and 44 |
| Archived checkpoints exported, and resumed from | 32, and 17 |

No restore gave a wrong byte, cell or row, and none missed the newest saved checkpoint. No node was called lost or evicted without a fault, where a killed rank counts as one. Verdicts of a loss within 12 s of a cut link, a lossy one or a stopped launcher were not judged.

A pause here is the call and the rank's rewriting of all its state, so it includes any copy on write. Calls with `KEDGE_REQUIRED` or `KEDGE_PIN` are left out, and so are long ones during which the driver had stopped or killed ranks, a launcher or that node.

| Pauses | Calls | Median | p99 | Longest |
|---|---|---|---|---|
| All | 5,723 | 3.2 ms | 39 ms | 0.453 s |
| The rank's agent was unharmed | 5,621 | 3.2 ms | 32 ms | 0.155 s |
| Its agent was stopped, cut off or killed | 102 | 4.6 ms | 0.452 s | 0.453 s |

Promise 6 allows one copy and 0.5 s, so it held. The waits of over 0.3 s for a healthy agent, which [an earlier check](checking-keepers-and-recoveries.md#after-the-last-fixes) saw under load, did not come.

Five records raised no complaint. The other two raised five, none of them a loss or a wrong answer:

- Twice, a row of three nodes stayed away and there were too few spares, so the job waited.
- A bad node was not evicted while one spare was evicted and the other was sick. The manual says only that the job needs a spare.
- A leg was refused after the leg before it had finished. A rollback was under way at that exit, and took the finished leg back, so the refusal was right.
- A checkpoint that had been passed over was short of copies for over 12 s. A host had lost its power just as a new `kedge run` began, and its agent joined 26 s after the faults had ended. The job waited for that too. Repair then took 1 s. Why the agent came so late was not traced.

## The hunt

These 22 earlier records were made on four builds, while other work kept the machine's 32 cores at a load of 120 to 500. Four had shards of tens of MB, up to 51, and the rest had up to 5 MB.

| What | Count |
|---|---|
| Episodes, and faults | 296, and 503 |
| Checkpoints saved, and durable | 4,791, and 1,203 |
| Restores, and shards compared | 469, and 4,351 |
| Jobs left to a small job of keepers | 42 |
| Small jobs with one late node, and that were late as a whole | 18, and 12 |
| Shrinkings, and times that keepers were added or replaced | 56, and 20 |
| Evictions, and verdicts that nodes were lost | 24, and 84 |
| Launches with fewer ranks | 36 |
| Set-ups recalled, and computed | 29, and 286 |
| Legs with status 0, and refused | 75, and 36 |
| Archive commands, and those interrupted | 328, and 108 |
| Archived checkpoints exported, and resumed from | 90, and 56 |

No restore gave a wrong byte, cell or row, and none missed the newest saved checkpoint. To make the count of keepers grow, their links were slowed to 2.5 Mbit/s. It went from 2 to between 5 and 9 of 12.

## Finds

Each was repeated by a script with a control.

| Find | How it was found | Now |
|---|---|---|
| [A leg went on after a rollback into an earlier leg,](bugs/rollback-under-a-leg.md) and exited with 0. | By reading | Fixed |
| A rollback as a leg ended was recorded as that leg's end. | A record's log showed the window. | Fixed |
| That fix missed a retry which only restores. | By trying the fix's neighbours | Fixed |
| The first leg after a spin-up was credited with the spin-up's work. | By reading | Fixed |
| [The command that had made a branch passed its checkpoint over when it was run again.](bugs/branch-command-runs-twice.md) | By reading | Fixed |
| [A pin that comes as the job ends is left behind,](bugs/pin-as-the-job-ends.md) with status 0. | The checker | Open |

So the random faults found little, as in earlier checks. Every find came of an operator's command at an odd moment, or of a second use of a command.

Two things cost only time:

- A leader whose link was out for 1.4 s was called lost half a second after it had returned, at a load of 400. The manual gives 1.5 to 2.5 s.
- Keepers that are started by hand after the job has begun its own last drain do not take over, even with `--take-over`. Those of `--keeper-job` do.

## Tried by script

- **The grounds for deleting copies.** An allocation of eight nodes died with the only copies of a pin, the job went on elsewhere, and keepers then got four of those nodes. The guess was that they would drop their half, since they believe that they were told of everything. They kept it, and a later job on all eight drained the pin. That held for `KEDGE_PIN`, for `kedge pin`, and for a rollback with `--pin-newer`. A checkpoint that only the rule had named was dropped, as one that the job had passed over may be.
- **Late keepers under Slurm.** A chain changed its allocation 14 times, with keepers held back for up to 22 s. They took over three times, and the job shrank or drained by itself in the others. Four nodes were wiped meanwhile. No step was done twice.

## The checker

It caught 91 of 98 changes made to the records, each by the check that was meant to. Six of the others need a watched job, and one needs a pin that was spoiled in the store. No record had those.

These complaints were the driver's or the checker's own, and were mended in those:

- An allocation that ends takes its older undrained checkpoint along, if the next has other disks.
- A pin was still being saved when it was looked for. It now gets 15 s, or until the next restore if that comes sooner.
- A verdict on killed agents came 14 s late, since there was no leader. Any kill since the launch now counts.
- Copies were short for over 12 s while they were gathered over slowed links. The limit now grows by the time that those links need.
- The driver made more nodes bad than there were spares, and once left released hosts switched off.

Another model read those changes. It found that the first for slowed links, and the check of a leg's end, were weaker than the promise. Both were made stricter, and the records that they bear on still passed.

The checker also wants no wait of over 0.3 s for a healthy agent, which is stricter than promise 6. In the hunt, on the overloaded machine, 636 of 48,097 pauses broke that, and in two records some ranks had a p99 of over 1 s. No rank slept for longer than promise 6 allows. The rest of those pauses was spent waiting for a core.

## Not covered

- Watched jobs, a real bucket, backups, memory caps, and promises 10, 12 and 14.
- Slurm, apart from the script above, and more than 12 nodes in a job.
- Nodes that are evicted for hanging or for being slow.
- A run ID that is used twice. By reading, a new run then vouches for its namesake's copies, which the manual's rule of new IDs rules out.

# Checking rows, the cache, and a drain that rests

A model that wrote none of the code checked [rows](rows.md), [the cache](a-cache-of-the-durable-checkpoint.md), [checkpoints that come back](newer-checkpoints-that-come-back.md), [repair](repair-first.md) and [the resting drain](a-drain-that-rests.md) against [the promises](../docs/promises.md). It also tried lent cores, hushed agents, the usher, and launches under a real Slurm.

## Method

The recorder shares no code with Kedge, and is not in the repository. Its ranks and operators write down every call and answer, while faults overlap at random: power cuts that drop unsynced writes, wiped, old, full and hung disks, freezes, cut and lossy links, and a store that fails. A checker then judges the record. The machine had 32 cores, and a load of 10 to 110 from other work.

These were added to it:

- A row counts as one domain, and faults fall on whole rows.
- A vandal flips, cuts, swaps and deletes cached files all the time. That excuses nothing.
- Both holders of a bundle go, and return at any moment of the restore, with the store stalled or not. Ranks probe first, or do not.
- Ranks spin on the agent's only core, so that it hushes, borrows cores and rests the drain. No status may show a rest beside a waiting pin or `kedge drain --wait`.
- `kedge run` goes under a private Slurm 22.05 of ten nodes, which lose their power and are set down or not.

The checker can fail. On a build from before rows, losing rows broke 12 checks in 11 episodes. Of 76 changes made to two records it caught 64. The other 12 are meant for kinds of record that were not made or not given to it, such as a watched job's. The checks of rests and of probes were never seen to fail.

## Results

There were 35 records, with 1,058 faults, 6,065 saved checkpoints, 610 restores and 31 hand-overs. Eleven were made after the fixes below, and the last four of those on "journal: list the leads from the trials of rows and of the launcher". No restore gave a wrong byte or row, mixed two checkpoints, or went behind a durable one. That includes 8 restores that were overtaken, and 991 damaged cache files. The longest pause was 0.52 s. Thirty records broke no check, and the other five are [explained below](#the-records-that-broke-a-check).

| Also tried | Result |
|---|---|
| The largest row's disks are lost, in nine layouts: 5 and 3 nodes, 7 and 1, a row of spares, three copies, three levels, no disks | The newest checkpoint was restored each time. |
| Under Slurm, a row with six of ten nodes is lost | The other four drained the newest checkpoint, and the requeued job resumed from it. |
| `srun` alone, in a script, with `block:block`, uneven counts or `--multi-prog`, and `mpirun` | A save came 1 to 5 s after the fault if there was a spare. A requeue took 44 to 125 s, much of it in Slurm's own wait for dead nodes. |
| Five caps on disk or memory that allow saves, with the cache and without | Neither skipped a call. |
| A hushed node or leader is frozen | It was noticed in 1.7 to 2.1 s. A build from before it took 1.7 to 2.2 s, in another set-up. |
| The drain rests, and then a pin comes, or no more saves | The pin took one drain's time. `--durable-within 25s` held. |
| The agent is stopped every few milliseconds while a rank with 100 MB lends its core | All 210 checkpoints were exact. But a trace saw the agent read the rank's memory in only two of four runs, so that race was seldom reached. |
| Among 36 agents, the voters and the usher are frozen or killed | There was a cluster again within 4.3 s. |

A wrong guess cost five runs of that race: as root the default mode is `cow`, which lends nothing.

## What it found

The first three came from reading the rule for rows, and asking what it does when its estimate is wrong. The random faults had found none of them.

| Find | Now |
|---|---|
| [Every call was skipped once the smaller row was full.](bugs/small-row-fills-up.md) | Fixed |
| [Every save waited for a slow row.](bugs/slow-row-stops-saves.md) The first fix let the row give way, but the agents kept their slow pushes. | Fixed |
| [Ranks that came late were taken for slow links,](bugs/late-ranks-cost-their-row.md) by that fix. | Fixed |
| `B/r3` and `/B/r4` lay in two rows, so the loss of B lost a checkpoint. | Fixed |
| `kedge verify` called a checkpoint lost while two nodes cached the bad file. | It is mended from them. With every chunk of the caches damaged too, it is lost, as it should be. |

## The records that broke a check

- **A row's loss cost the newest checkpoints and two pins, with every node up.** Each of the two other rows had just been lost more than once, so their nodes were sick for coming and going. The third row then kept both copies, for the 12 s until it was wiped. The manual allowed that, and the status named the row as fatal. But no event said so, and the sick nodes could have held a further copy. This was the one real loss, and it has been [fixed](bugs/returning-rows-take-no-copies.md) since.
- **Slurm killed a requeued job's script,** in three of four tries. The first node had died, and was the new batch host 38 s after it was set down. The controller then delivered its old order to end the batch step, 68 s late. The job failed, and was not requeued. The recorder now keeps that node off for 75 s, which avoids the case and does not mend it.
- **With `--restore-wait 2s` and a store of 250 kB/s,** reads counted as silent, so restores kept failing and pins were written again. The build from before these features stalled too. Later records had longer waits and faster stores.
- **Two restores failed just after their nodes had power again,** since `kedge run` had yet to start those agents. Nothing was durable yet. A later launch restored the newest checkpoint.
- **The recorder misnamed a script's runs.** That was mended, and a new seed passed.

## Not judged

Overtaken restores under `--watch`, Fortran, Python, SCR or VeloC. Slurm 25.05, any task launch above 14 ranks, and rows from Slurm's blocks. More than 36 agents in a cluster, a real bucket, and backups. The cache beside another program that fills the disk faster than the cache yields, or under a memory limit. Any target for speed, since the machine was busy.

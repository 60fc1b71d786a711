# Checking timed epochs and summaries

**The question.** After 0.6.0, the core got [epochs by the clock](epochs-and-the-clock.md), [summaries](summaries.md), new rules for the last copy of a durable checkpoint and for copies with no record, and a logged act of giving a checkpoint up. A model that wrote none of that tried to break the [promises](../docs/promises.md) on the real programs.

## The record

Twelve ranks, or 3 to 21 where the layout changed, ran on seven or eight agents. They noted a digest of each call and each restore, while an operator pinned, rolled back, verified and exported at random. A reader with none of Kedge's code noted what came and went in the store. Faults overlapped: power cuts that drop unsynced writes, wiped and old disks, frozen processes, cuts in the network, and a store that was down, full or deaf. A checker then held the record against each promise. It is not in this repository. It caught 62 of 76 errors that were planted in two of the records. Eleven of the rest need a kind of job or fault that those two lacked. Three concern what must be kept, and why they were missed was not looked into.

No small job reaches a summary. So eleven histories used a build that summarizes all it can, and whose leader has room for five records. That build could also shift each host's clock, and five histories did, by up to 83 hours. Four began with release 0.6.0 and were upgraded after a power cut, two of them after its `kedge recover`.

| Histories | Load on 32 cores | Faults | Restores | Waits of over 0.3 s for an unharmed agent |
|---|---|---|---|---|
| 4, at first | up to about 80 | 102 | 67 | 0 |
| 14 | about 150 to 230 | 669 | 319 | 721 |
| 5, after the last fix | about 25 to 55 | 260 | 119 | 1 |

Nine of the 23 were diskless. In all they had 4,720 saves, 127 rollbacks, 30 hand-overs, 82 exports and 497 restored outputs. All 5,903 restored shards had the right bytes. No restore mixed checkpoints or went behind a durable one, no ID fell or came again, nothing that had to be kept was deleted, and no agent crashed. Of 69,380 calls, none slept for longer than `max_stall` allows, and no rank's p99 reached 0.7 s.

## What the checker flagged

| Flag | What it was |
|---|---|
| 722 waits of 0.3 to 0.5 s | Most came when the machine starved the agents, often in several histories at once. Others were on diskless nodes that lacked memory. Release 0.6.0 had 227 of both kinds in two histories beside them. They are within `max_stall`, so these runs say nothing about usual pauses. |
| No saves while the store was frozen | The small build's leader had five undrained records. The page on memory said that calls are then skipped, but the promises' table did not. It does now. |
| No saves after a `kedge recover`, twice | The test's `--disk` was too small for the ranks that the remaining nodes got, and Kedge said so. With that seed, 0.6.0 does the same. |
| A rollback went from durable to saved, for a second | The test had spoiled the file of its source, which the two share. The checker excuses only the source. |
| A pin was neither taken nor listed as missed | It was committed just as all diskless nodes lost power, and was listed as a lost pin, with no step. The checker looks for the step. |
| Four pins came back after an unpin | `kedge recover` with no agents pins everything, as it says. That move was new, and the checker now accepts just the pins with that note, after that command. No other check was changed. |

## By hand

There were 34 cases, each run once.

| Subject | What held |
|---|---|
| Summaries | They could be pinned, verified, exported and rolled back to, also under a new leader. A lost copy of a manifest was mended. With both gone, the checkpoint was listed as lost, nothing was deleted, and `kedge verify` found it once they were back. Returning nodes mended a summarized pin's files and its manifest. |
| Release 0.6.0 | Its undrained pins and saves, its outputs, its backups and a store with no log all resumed exactly. |
| Backups | IDs rose after each, also with commands in between. With newer work on the nodes, the operator had to choose, even with a clock an hour slow. |
| Clocks | From 1970 to 2055, no ID fell while the store stayed. After a backup they can, as the limits say, and the outputs were still right. |
| Diskless outages | With 5.5 states of memory, the job saved on after losing one node or two, the leader too. A checkpoint whose files had all been purged meanwhile was mended. If a node was lost after that checkpoint was down to one copy, it was not. With 4.5 states, calls were refused with a reason. |
| Giving up | An unpin with agents let the next `kedge run` succeed, and the checkpoints were still drained when their nodes came back. |

Two bugs came of them, and both are fixed: [IDs fell](bugs/old-recover-outruns-the-clock.md) after 0.6.0's `kedge recover` and a backup, and [an unpin called a kept checkpoint deleted](bugs/unpin-calls-owed-deleted.md).

Three things were seen and left, since none loses anything:

- `kedge run --fall-back` gives up if the checkpoint that it goes back to proves to lack a file. So does 0.6.0.
- `kedge rollback --step` says that there is no such step, if that checkpoint's manifest is lost.
- If a backup replaces the store under a running job, and a new agent then claims it, the whole cluster follows that claim and saves on there. In the same short test, 0.6.0's claim had a lower number, and its cluster stayed. When the real store came back, the operator was asked to choose.

## Not judged

Placing ranks under Slurm, and a halt against a requeue, were only read. Nothing here judged promise 10's access rules, promise 12's refusals, watched programs (14), SCR, VeloC, Python, Fortran, or the agents' real use of memory. No history was aimed at copies with no record that fill a node, or at the end of an epoch's IDs. Backups were tried only by hand. Summaries were never reached at their real size, and the largest shard was 8 MiB.

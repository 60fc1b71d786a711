# The leader's rules for diskless nodes

**Problem.** Most large sites have no node disk, and about 2.65 times the state free. Release 0.4.0 refused the first checkpoint there. [The node's side](diskless-memory.md) gets a save down to 2.0 states.
A slow store adds the checkpoint in the drain, which with two copies makes 3.0.

## One copy in the drain

A checkpoint that only its drain keeps is *thinned*: the owner keeps its copy, and the job treats the checkpoint as deleted.

| Choice | Other way | Why |
|---|---|---|
| A logged mark | Work it out from retention at each step | A new leader, or the loss of a rack, makes the newer checkpoint stop counting for a while. The old one would then be listed as saved with one copy. |
| The nodes forget its record | Keep it | A later epoch would adopt it as saved. |
| It is not listed | A new state, "draining" | A dozen readers of the list take every state but "lost" as usable. |
| A restore may still take it, which undoes the mark | Never | Its manifest may be on its way, and would raise the floor above the job. |
| Always, on diskless nodes | Only when room is short | One behaviour to test and to explain. The price is that a failure restarts the drain. |

Freeing each bundle as the store syncs it was left out. The peak comes at the start of a drain anyway, and a purge could then not be mended.

## Three ways to save

The design had two: two domains, or the store. That puts a cliff at the target, since a ratio of 1.93 already needs 2.68 states at 512 MiB. Between 2.1 and 2.6 states, two domains still hold a checkpoint, and only
the drain's copy is in the way. So there is a middle mode. `kedge plan` projects this for 8,192 nodes of 40 GB, a store of 500 GB/s, a failure an hour, allocations of 12 hours and a relaunch of 60 s:

| `--memory` | Mode | Lost at 5 minutes | At the best interval |
|---|---|---|---|
| 106 GB | every call | 7.7% | 6.2% |
| 90 GB | between drains | 8.0% | 7.8% |
| 50 GB | through the store | 18.5% | 16.1% |

The leader asks `need`, as doctor does, with each node's own state and room, and the whole job's ratio. It judges when the state's size has stood for a second, and when each call is sealed.
The first version judged once every node had reported some state, and so priced half of a job. The older rule, which reacts to refusals, still catches what this arithmetic leaves out, such as very unequal racks.

## What the tests found

- **A node without the store stopped all drains.** Its partner used to drain for it, and now had no copy. In `diskless-holder-without-store`, 313 checkpoints were saved and none became durable. Any node can now drain such a bundle, reading it from its holder.
- **The first rule collected a thinned checkpoint too eagerly,** even when no later one was whole. The simulation showed that in 4 of 600 seeds.
- **A fall-back restore could fail for ever** at 2.15 states, beside the remains of a newer checkpoint, in 2 of 750 seeds with little memory, and in 1 of 2,000 at 2.65. Those remains, if thinned or listed as lost, and the copies of the durable checkpoint being restored may now go.
- **A save through the store was reported a moment early,** in 1 of 2,000 seeds. A new epoch found its manifest and gave the nodes its record, from which the next leader concluded that it had been saved already. All its files were in the store. Nodes now get such a record once it is durable.
- **A full node was replaced as late.** A former spare holds no copy of the drain, so only the others skipped. A diskless node that can hold its snapshot is no longer blamed for such a skip.
- Runs of zeros in the tests' state uncovered [a wrong restore](bugs/restore-skips-zeros-at-an-edge.md) that had nothing to do with memory.
- A wrong guess: words with 32 random bits do not pack to half, but 1.93 times. At 2.65 states of 512 MiB the third call was skipped, as `need` had predicted.

## Figures

[The manual](../docs/reference/performance.md#diskless-nodes) has the peaks, which include the 20 MB of the program's own pages. Alternating with those runs, 0.4.0 refused the first call at 2.65 states in three of three.
Given 6.5 states of 1.5 GiB, it peaked at 3.86 in four calls and a restore, in two runs, and skipped a call in the third. The new agent peaked at 2.51 to 2.52 in that script, at 2 GiB. The machine was busy.

The scripts are in `test/privileged/diskless`: `peak.sh`, `noise.sh`, `thirty-intervals.sh`, `pin.sh`, `node-then-rack.sh`, `stops-compressing.sh`, `compresses-again.sh`, `through-the-store.sh` and `store-down.sh`.
Most run with 128 MiB, and a fixed allowance for the agent's heap. `peak.sh` and `through-the-store.sh` have the exact limits.

# One way out of `kedge run`

## Problem

Models found seven ways in which 0.5.0 ended agents that had a saved checkpoint and could have drained it. None took more than one ordinary fault.
Each exit had its own idea of whether to drain: an error skipped the drain, only the deadline's branch asked about memory, and only diskless agents outlived Slurm's `SIGTERM`.

## The rule

`conclude` is the only way out once a job is supervised. It drains after an error as after a result, unless the job is with another allocation or is left on the disks.
`holdsOnlyCopies` is the one question before any wait is given up. A status from a cluster that cannot serve counts as yes, since it may not list what the nodes have.

## When most nodes are gone

A new epoch waits for half of the old roster, since the other half may still be saving. Two ways round that were weighed.

| Way | Verdict |
|---|---|
| Survivors write their copies to the store with no cluster | Not built. It would be the only write outside an epoch, with its own manifests and its own fence. |
| `kedge run` gives the command of `kedge recover` | Chosen. It has what that command asks of an operator: it has ended the launch, and the epoch is its own allocation's. |

An ensemble's member does the same, and its spares then join as after any loss. It used to restart the survivors' agents under a new name, which ended their memory.
It still starts afresh if no survivor has claimed the store while the lease has stood still for 30 s, since none can then have a working agent.

## `SIGTERM`

Agents that `kedge run` has started in Slurm outlive it whether or not they have disks, and end when it does. One that a script has started in a step has nobody to tell it when.
To ignore the signal for good would hang a script that sends it and waits. So it asks the leader, and ends once the job has no ranks and nothing to drain.

## Cost

All of these are reasoned, and none was measured.

- A diskless job whose store never returns holds its allocation to the end, or until a third signal.
- A cancelled job keeps its nodes until it has drained, for Slurm's `KillWait` at most.
- A script's own agents take 2 s to end, and 10 ms more for each node.
- If most nodes were only cut off, their epoch is fenced. The launch had been ended by then.

The first node's death still leaves no drain, since `kedge run` dies with it.

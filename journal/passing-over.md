# Remembering what a run passed over

## Problem
A run that falls back from checkpoint K to P and then saves B has given K up. The range between P and B is a **gap**. It lived in
Raft until the store log had it, so after a store outage and a restart of the cluster, K could be chosen or drained again.
The simulation could not see that: it asked the catalog what was passed over. Once it went by what the ranks were told, 2 of 2,000 seeds failed.

Two more ways to the same end turned up on reading. A run that restored in one epoch and first committed in the next made no gap at all.
And gaps below the floor were dropped, so a passed-over pin whose record came back late was drained.

## What can be known
Suppose that the store never heard, and every node that knew has lost its disk. What is left is then exactly what would be left if
the run had never saved, and in that world K must be restored. No rule can tell the two apart. So either a save after a fallback
waits for the store, or that case remains. Saving must go on through an outage, so it remains, and is made as small as it can be.

## Options

| Option | Why not, or why |
|---|---|
| Wait for the store | Exact. But nearly every first save of a new epoch has a gap, so a relaunch in an outage could not save. |
| The manifest carries the gap | A manifest means that the store is up, and then the log has the gap already. |
| The commit record carries it, and adoption applies it | A record can be of a commit that was given up, after which the job went on from K and drained it. One keeper that was down at the time would then make the only durable checkpoint unusable. And 16 keepers can all be absent. |
| The store log first; else most nodes' disks | Chosen. A new epoch waits for half of the roster, so it meets one of them. |

## The design
The gap becomes final when B is marked saved. B is then withheld from ranks, lists, restores and retention until the store log has the gap,
or until more than half of the roster has synced it. The store gets four heartbeats' head start, unless it has failed, since it alone outlives
the nodes. A relaunch that restores the newest checkpoint of its own epoch has an empty gap, and waits for nothing.

Records carry the gaps too, for a B that was never reported but is adopted. They count once B is whole, when it would be chosen over K anyway.

Nodes are told, with the fence, what the run restored and whether it has saved since. An epoch that resumes the run takes that from them.

The store log keeps every gap above the floor, and 1,024 in all if there are fewer. There is one for each epoch and each fallback.
A pin that is not yet durable takes the same road, so that an epoch without its record keeps its copies.

## Evidence
The simulation now ambushes a run that has fallen back: it takes the store or the voters away, restarts the cluster, and destroys what the run
saved. Planted bugs that report too early, accept one witness or forget the restore are caught within 33 seeds. One that ignores the witnesses
shows in 4 of 3,000, and every time in the `passed-over` scenario on real agents.

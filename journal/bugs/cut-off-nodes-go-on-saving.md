# Nodes that were cut off from everything were told of saves after their replacement

Script: `test/privileged/netstore/cut-off-nodes-go-on-saving.sh`. A model found it in release 0.7.0.

**How it showed.** A job's nodes lost their bucket and all other hosts, and a new allocation took the job. The old run was still told of saves, with IDs below the new one's.

**Cause.** Saves go on while the store is down, on the word of most of the nodes.

**What was fixed.** In Slurm, no start [claims the store](../who-holds-undrained-work.md) over a silent allocation that Slurm still runs. So there it takes a job that Slurm has given up, and whose nodes Slurm cannot reach to end it.

**Why the rest has no fix.** Take two histories. In the first, the store is down for a time T, and nothing else happens. In the second, the nodes are cut off for T from the store and all other hosts, and a new allocation starts. The old nodes get the same messages in both, so they act alike. Saves must go on in the first for any T, so they do in the second. The new allocation, in turn, gets the same messages as if the old nodes had burnt, and then it must start. So one of three has to go: saves in an outage, a start after the loss of all nodes, or the promise for such a run.

| Attempt | What came of it |
|---|---|
| Stop saving once the lease is some minutes old, and have a new allocation wait as long. | It is the first of the three. An outage then ends all saves, and each start after a crash waits for those minutes. |
| Tell the old voters directly. | [That is done](cut-off-allocation-saves.md), and ends them as soon as any path opens. Here none is open. |
| Give each save in an outage a result of its own. | The run would be told the same, by another name, and every program would have to accept that name. |

The promise therefore names the exception. The script makes the real fault, and requires all that is left: nothing that the old run saves is listed or restored, and its agents end once they can be reached.

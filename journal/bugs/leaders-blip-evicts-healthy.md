# A blip of the leader's rack cost healthy nodes their ranks

Script: `test/privileged/stalls/leaders-blip-evicts-healthy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The leader's rack of spares loses its uplink once, for 1.5 s. The job is ended for having "lost" its healthy nodes, and ranks move into the rack that flapped.

**Cause.** The leader's patience ends just before the voters', so it commits that all others are down. The launcher believed that after 300 ms.

**Fix.** When nodes of three domains go down within a second while the job runs, the launcher gives nodes 9 s to return (`justScattered`). It was first tried in the leader, which withheld its status for 2 s. That failed in two runs of five, since nodes took over 4 s to return. A threshold of "most nodes" failed too.

**Cost.** A job that really loses nodes of three racks at once, and hangs, is ended 9 s later.

## It came back

The rule later [moved into the leader](../judging-a-death-once.md). The script then failed once in CI, with one node lost, and in none of 24 further runs on a busy machine.

**Cause.** The times in that log put the end of the node's session at the very moment at which the link returned. Each node's hail runs out at its own millisecond, so the others were just in time. The rule counted only nodes that were down, saw one, and called it lost after 300 ms. A node needs 0.5 to 4 s to return to a leader that it has given up, since it first asks the voters for another.

Our first guess was that the quicker verdicts had brought this about. The hail does make the moment sharper, but the rule had this gap from the start. Reading then found four more of its kind:

- With three racks, only two can fall silent, so the rule never applied.
- A leader that is cut off waits for a commit, and makes no step. Nodes that were back by its next step were not counted.
- A leader that was elected again gave stragglers 0.75 s, while they were looking for any leader but it.
- A node that was down alone after two such blips was called sick for coming and going.

**Fix.** The leader counts the nodes that *falter*, in `triage/blips.go`: their host leaves a hail unanswered for longer than usual, their living agent hangs up, or their session ends. If most voters falter within a second, the leader was away. It then waits 9 s for any node, and counts no absence against one. Three domains are enough for the wait, but are no excuse, since they may be a row that flaps.

| Runs in which a healthy node lost its ranks, at a load of 50 to 600 on 32 cores | Before | After |
|---|---|---|
| The script; in 15 later runs the link returned nearer to that moment | 0 of 24 | 0 of 25 |
| One blip, after which the path to one rack returns 0.8 s later than the rest | 7 of 12 | 0 of 16 |
| Three blips in a cluster of three racks | 5 of 12 | 0 of 19 |

The last two are variants of the script, and were not kept, as whether they strike depends on the clock. The stories in `deaths_test.go` take their place. One run of each build with a leader that was stopped for 1.1 to 1.5 s, eight times, lost no node.

| Option, weighed by reading | Why not |
|---|---|
| Count late heartbeats. | A busy machine has them in every rack, and each real death would wait 9 s. A kernel answers a hail however busy it is. |
| Stop the sessions' clocks while the leader is outvoted. | The nodes give the leader up by their own clocks, and take longer to return than a session's patience. |
| Wait longer than 300 ms for every node. | Every silent death would pay for it. |

**Cost.** One drill of each build ran side by side, at a load of about 400. The median and the worst time to notice a killed node were 0.71 and 0.95 s before, and 0.71 and 0.97 s after. For a silent one they were 2.57 and 3.02 s, and 2.68 and 3.20 s. Each is of five or six faults.
By reading, while hosts in three racks keep leaving hails unanswered, as in a lossy row, a silent death elsewhere waits the full 9 s.

**Left.** With two racks, a leader on the side that has most voters cannot tell whose uplink has failed, and takes the other rack for lost.

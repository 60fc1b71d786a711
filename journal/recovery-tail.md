# From a fault to the first new step

## How we measured
`kedge run` with the ocean model on a local cluster of 8 nodes in 4 racks and 4 spares, on an 8-core VM, two such clusters at once.
State was 24 MiB and a checkpoint came every 0.4 s, so this is the protocol's time, with little data. `--restore-wait` was 30 s.
A script struck at a random moment, and merged the logs. "Leader" also takes a node with ranks if the leader has none.

| Seconds to the first step | Before (3 runs) | Median of 50 | Worst of 50 |
|---|---|---|---|
| Node killed | | 0.44 | 0.95 |
| Rack killed | | 0.50 | 1.15 |
| Leader killed | 0.50 | 1.01 | 1.06 |
| Node frozen | | 2.21 | 2.70 |
| Rack frozen | | 2.16 | 3.62 |
| Leader frozen | 1.91 | 3.30 | 3.52 |
| Three of five voters killed | 64-66 | 1.54 | 3.52; saved again at 4.02 |
| The same, frozen (6 runs) | | 6.80 | 7.60 |

The leader's rows got worse. Heartbeats are rarer, which adds up to 0.75 s to a silent failure. And the leader now sits on a spare,
so the blow takes two nodes, and the launcher gives the second 0.75 s to find the new leader.

## Where the time goes
| | Noticed | Leader again | Launched | First step |
|---|---|---|---|---|
| Node killed | 0.16 | | 0.44 | 0.55 |
| Leader killed | | 0.13 | 1.01 | 1.08 |
| Leader frozen | | 2.16 | 3.11 | 3.18 |
| Voters killed | | 0.58 | 1.44 | 1.62 |
| Voters frozen | | 5.57 | 6.53 | 6.65 |

## A lost quorum
**The lease.** Agents waited it out unless every voter's port refused. A restarted agent's port does not, and one live voter was
enough to prevent it. They now ask the voters whether they have a seat, and claim when half have none. By itself, in the fault suite:
`kill-voters` 4.75 to 1.76 s, `power-cut` 3.52 to 0.61 s, `wipe-all` 3.75 to 0.73 s (medians of 5).
Silent voters still cost the lease, 3 s. A shorter one would let a voter in a cut-off rack fence a healthy majority, so that stayed.

**Two restore waits.** The new epoch waited for the dead nodes' records, the launcher waited for that, and then the run waited again.
- **Prove from the survivors' copies that nothing newer was saved.** It fails whenever a checkpoint is in flight. Not built.
- **Call the records gathered when a whole run lives on.** The simulation's check of that wait failed on 2 seeds of 40. Instead such a
  run saves while the wait goes on, and nothing is collected meanwhile.
- **The launcher gives nodes up.** Chosen: 63 s became 1.6 s. It gives up only what spares replace, and nothing while other nodes come
  back from a reboot. If a newer checkpoint is known to be on them, a restore still waits a tenth of the work at stake, since the
  store's may be an hour old. For nodes that Slurm has removed it does not wait at all.

One of our changes made a new leader start the wait again, and the leader moved to a spare in the middle of it. The trace showed 30 s more.

## 10,000 emulated nodes
On an 8-core VM that also ran the 10,000, a killed leader took 3.5, 4.8 and 15.4 s to a save, and a frozen one 7.8, 10.2 and 11.7 s.
Handshakes were a third of the busy time, and the successor's accept queue overflowed 4,010 times.
Spreading the connects over 0.9 s ended the overflows, and the election fell from 0.68 to 0.12 s. Nodes with a silent leader now shake hands
with the successor before the election. Together: 3.5 and 7.3 s. Standing links to the successor would take the handshakes out altogether,
but the emulation would need more descriptors than it may have, so we did not build what we could not measure.

On a 32-core machine under a load of 20 to 70, six runs took 2.4 to 5.1 s and 5.8 to 10.2 s, so the targets of 3 and 6 s were met once each and are not shown.
We also tried holding back placement and the drain while nodes stream in. Its one run, on a VM whose host was by then busy, took 6.4 and 12.7 s
and had 43 false deaths. That showed no gain, and we dropped it.

## A new allocation
With the disks of 2 of 8 nodes left, a restore of 101 MB read 48 MB from the store: just the bundles that no node had. The cluster
served 0.3 s after its start, and the last drain began 10 ms after the last save. `kedge run` ended 20 ms after the drain. We changed nothing there.

## Frozen voters, again
Of the 7 to 8 s, 1.25 went on the session's patience before anyone looked at the lease, 3 on the lease, and up to 2 more if the leader was among the survivors: it renewed until Raft had it step down.

- **A shorter lease for all.** A healthy majority elects and renews about 1.5 s after a missed heartbeat. A cut-off node that claimed before that would stop the job until the cut healed. Not built.
- **Tell a freeze from a cut.** Chosen. A frozen voter's host accepts a connection, and no handshake follows. If that is true of half of the voters, this node is not the one that is
  cut off, and it waits 1.5 s less. Hosts that are wholly silent still cost the whole lease.

The watch also starts when a heartbeat is overdue, and a leader that does not hear most voters leaves the store alone. The parts were built together; by their timeouts they give 1.25 s, 1.5 s, and
up to 1 s for a leader that survives. With three of five voters stopped by a signal, the next save came after 7.0 to 8.1 s before (4 runs) and 3.6 to 4.6 s after (16 runs, half with the leader frozen).

## A keeper's hung disk
Records were already written apart from the session, so a node with a hung disk went on voting and leading. But a record had to be synced in two domains, and if the sick node was its domain's only one,
the checkpoint had to go through the store. The promise needs two domains and one disk, as for a shard. After a second, such a node now lists its records as a diskless one would. Notices stay
as they were: they need most disks only while the store is down, and memory cannot stand in for those.

## 10,000 emulated nodes, again
A trace of the new leader's steps showed three kinds of waste. Each step reads every node and took 0.1 to 0.8 s, and three of them ran with only part of the nodes, giving each new partners.
The store's head start on confirming a commit ran out during the leader's own step, so all 10,000 were asked, and their answers cost another second or more. And nodes that were late each shook hands with five voters.
The leader now takes in events without stepping while nodes stream in, the head start grows with the cluster, and about 150 nodes probe. The next trace had two steps between the first hundred nodes and the commit, and no poll.

The gain could not be timed, as the 32 cores were shared. Seconds to a save after a killed and a frozen leader:

| Load | Before these changes | After |
|---|---|---|
| About 30 | 3.0 and 5.5 | not run |
| 70 to 165 | 3.1 to 10.9, and 5.7 to 16.0 | 2.3 to 14.2, and 6.7 to 29.9 |

Under that load the emulation's own start can collapse: its one process starves, sessions end, and each member then reads a roster of 10,000 from the store. Starts took up to 72 s before, and up to 114 s after;
three runs after, and none before, were ended by limits of 95 to 200 s. The early watch of the lease could only add to that, so in a large cluster only the nodes that probe do it now. One of those three runs had that change.

Handshakes are still a third of the new leader's time, and 1.5 s of the 3. Standing links to the successor remain the way to remove them.

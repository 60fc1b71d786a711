# Repair first

**Problem.** After a loss, the job is one fault from falling back until repair ends. Nobody had measured that time. The aim was twice the links' limit, with no cost to the spare's restore.

**Method.** `test/measure/repair.sh` runs `kedge run` under a real Slurm. Eight nodes have 48 MiB of noise each, in racks of two, beside two spares. Each link carries 100 Mbit/s each way, so a bundle takes 4.2 s, as Halyard's would take 4 s. The *limit* is what the busiest survivor needs to send its copies of the newest checkpoint once. Times run from the power cut, so they include the 1.4 to 3.4 s in which the leader notices a silent node. The machine had a load of 45 to 85 from other work, but the links set the pace.

## What was wrong

In 0.6.0, the newest checkpoint was whole again 2.4 to 2.8 times the limit after a node's loss.

1. **The lost node's bundle crossed its holder's link twice:** once to the spare for the restore, and once to a partner for the repair.
2. **Repair waited** a reconnect time for the node to return, though the launcher had already replaced it. That is 2 s here, 8 s at 2,048 nodes and 16 s at 8,192.
3. **It then stood still on all links for as long as ranks were restoring, and on none while the spare read ahead.** So with a start-up of a few seconds, it shared the holder's link with the spare. That is the restore that was slow in one run of four.

## Choice

- A node that has read a bundle for a restore makes the missing copy from its buffers, if a copy there helps.
- Repair waits only for nodes that the launcher has not given up.
- `Restores.Reads` lists who reads what. No repair begins at a reader or at its sources. One that is on a link which a restore then needs is cancelled, unless nine tenths are done. All other links go on.
- A holder sends nothing older while it sends the newest. Any partner that is free may take a copy, where the first had to before.
- A spare of the lost node's row comes before one of another row, so that its copy helps. This was not timed.

A hand-over keeps the old rule, and repairs nothing while any node reads, since nearly all links are then in use.

## Results

Seconds until the newest checkpoint has all of its copies. With a start-up of 3 s there were three runs of a node and of a rack, side by side. The other rows are one run each.

| Loss; the model's start-up | Limit | 0.6.0 | Now | Both checkpoints: 0.6.0; now | In `kedge_restore`: 0.6.0; now |
|---|---|---|---|---|---|
| A node; none | 4.2 | 10.2 | 7.5 | 14.4; 11.8 | 3.9; 3.9 |
| A node; 3 s | 4.2 | 11.2-11.4 | 6.9-7.7 | 15.4-15.7; 11.2-12.0 | 1.2, 1.2 and 2.5; 0.8 |
| A node; 12 s | 4.2 | 11.8 | 7.1 | 16.1; 11.4 | 0.1; 0.1 |
| A diskless node; 3 s | 4.2 | 13.8 | 6.0 | 15.1; 10.2 | 3.8; 0.7 |
| A rack; none | 8.4 | 15.4 | 11.1 | 24.0; 19.5 | 3.7; 4.0 |
| A rack; 3 s | 8.4 | 14.6-16.1 | 11.2-12.2 | 23.2-24.6; 20.0-20.6 | 1.2, 1.3 and 1.8; 0.8-0.9 |
| A rack; 12 s | 8.4 | 15.2 | 11.7 | 23.7; 20.1 | 0.1; 0.2 |
| A node, with the only spare in the survivors' rack; 3 s | 4.2 | 11.0 | 10.5 | 15.1; 14.8 | 1.3; 0.9 |

That is 1.4 to 1.8 times the limit for a node, and 1.3 to 1.5 for a rack. From when the leader notices, it is the limit plus 0.4 to 0.5 s.

Two more runs of each, with a start-up of 3 s and the later changes to saving, took 6.7 and 7.8 s for a node (1.6 and 1.9 times), and 11.0 and 11.2 s for a rack. 0.6.0 took 10.5 and 11.5 s, and 14.6 and 14.9 s.

**The last row misses the aim, at 2.5 times.** The spare's copy adds no domain there, so the holder must send the bundle twice, and the restore goes first. Only passing chunks on from the spare as they come could avoid that. It was not built: it needs a spare in the very rack, or row, that has the other copy, and none in a better place.

Each change by itself, by taking it out again. These are the seconds from when the leader noticed, with no start-up, in one run each.

| Without | A node | A rack |
|---|---|---|
| Nothing | 4.6 | 8.8 |
| The copy from the spare's buffers | 9.1 | 13.1 |
| The early start | 6.8 | 8.7 |
| The newest going first | 8.9 | 17.6 |
| Going on beside a restore | 4.7 | 9.8 |

The last gains less than we expected. The launcher gives the node up a moment before it asks for the reading ahead, so most repairs that can run have begun by then. The order matters so much only because any free partner may now take a copy. With one partner, 0.6.0 had that order by luck.

## Work redone, and time to resume

Here the store has step 1, and step 2 is only saved. The store is a local directory with no limit on reads, so **falling back looks far cheaper than it is**: at Halyard, 0.6.0 would read for 17 minutes and redo 17 to 34. One run each.

| Fault | 0.6.0: steps redone; resumed at | Now |
|---|---|---|
| A row of two racks, of three rows, with two of the four spares | none; 8.6 s | none; 7.3 s |
| Another such row, whose racks 0.6.0 had paired | 1; 7.1 s, from the store | none; 7.5 s, though the leader was lost too |
| A node, and after 9 s the survivor that has its other copy | 1; 19.2 s | none; 16.0 s |
| The same after 5 s | 1; 19.4 s | 1; 16.6 s |

After 5 s, no design could have made the copy. After the second of those rows, repair took until 11.9 s against a limit of 4.2, which is like the case of the spare in the survivors' rack: both spares that were left lay in one of the two remaining rows.

## Not built, and not measured

- **Priority at the holder,** where a repair's reads would wait for a restore's. It would need no knowledge in the leader. But a read ends when its bytes are in the socket, so on a slow link the holder cannot tell that a restore goes on, except by a guess at the time.
- **A rack's uplink.** The rule goes by nodes. Between paired racks, all of the survivors serve the restore, so nothing else uses that uplink. In a group of three racks, a repair may.
- **The time to notice** is most of what is left. It grows with the cluster, to over 6 s at 2,048 nodes. Between paired racks the limit there is 8 s, so twice the limit should just hold. That is a projection.

## Tests

`repair_first_test.go` has stories for the early start, the order, the spare's link and the links that stay free. The scenario `loss-in-repair` loses a second of three holders while the repair is on a slow link, and then two more. The planted bugs `repair-slows-restore`, `repair-awaits-the-dead` and `repair-stops-at-two` are caught. A first plant, which called one copy enough, was missed, because the fetch that was under way went on from the last holder and so hid it. The second was missed in some runs under load, because the scenario guessed where the repair had gone, and any free partner may take it. The scenario now also asks what a restore would take without each pair of nodes.

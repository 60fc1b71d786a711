# In an outage, diskless nodes gave up durable copies with no look

Script: `test/privileged/copies/diskless-outage-drops-unlooked.sh`. The manual admitted it, and a model showed it on the real programs.

**How it shows.** The store is away, and loses a file of a durable checkpoint. The job saves on, and the nodes give up that checkpoint's copies for memory. So it takes two faults of the store. It never costs a pin, one that a spacing names, or the checkpoint that a restore would take.

**What was tried first.** On disks, [one copy now waits](outage-drops-unlooked.md) in the drain's room. The guess was that a diskless node of 2.65 states has no such room.

Two changes to the collector's gate were built for diskless nodes, and undone.

| Change | This script | `diskless/store-down.sh` |
|---|---|---|
| No durable copy goes without its look. | Passed, since its nodes have room for a fifth state. | Failed. The second call after the restore was skipped, with 35 MiB left for a snapshot of 124 MiB. |
| A shortage first costs the second copies, and only the next one costs the last. | Still failed. | Passed. |

That guess was wrong. The 2.65 states include one copy for the drain, which is idle in an outage. The strict change failed only because `store-down.sh` loses a node, whose partner is then left with two waiting copies.

**Fix.** A durable checkpoint's last copy goes only after a look, and the gate's notions of cheap and precious checkpoints are gone. The copy waits in the drain's room. If its drainer has lost it, and its holder has another to keep, it moves to a *home*: a node that drains for the newest checkpoint, and has none of this one.

| Question | Options | Choice |
|---|---|---|
| Which node is the home? | The prototype took the one that now runs the bundle's first rank. | Any newcomer, paired by size. When a spare shifts the ranks of later nodes, the node with those ranks already keeps a copy of its own. |
| Who may drop first? | The prototype put the home first in the order of copies. But two leaders, or one leader at two moments, can differ on the home, and so order both copies dropped. | The order stays fixed by the record. The home is bequeathed its copy, and the partner's goes only once the home has reported that it inherits. |
| Can a drop cross that report? | Yes, and it could in 0.6.0: the leader orders the second copy dropped, then hears that it was inherited, and orders the first dropped. This was found by reading. | An heir obeys only a drop which says that the leader knew it for one. |
| What if the ranks grow? | The prototype guarded every waiting copy from them, as it does a pin's. | They still get the memory of any but a pin's or the rule's. The kernel would otherwise kill a rank, or the agent with the newest checkpoint. |
| What if a shortage asks for one of the last saved, and its look fails? | The prototype took the request back, and made it again at the next shortage. That used up each shortage's one step, and freed nothing. | It goes on waiting, with one copy, unless a restore would take it. |

**A second bug behind it.** `diskless/outage-moves-last-copy.sh` is `store-down.sh` with a purge and more calls. With the move alone, it skipped every call from the second on, in four runs of four. The spare had repaired its copy from the shards that it had just restored, which lie raw in the buffers, so the copy took 128 MiB and not 62. Release 0.6.0 hid that by dropping it at the next save. A diskless node now packs what it fetches.

**A spare's room.** The prototype also broke `full-spare-lacks-room.sh`. A diskless spare leaves room for a restore beside the copies that must stay, and had counted on dropping the durable ones. Now a restore that lacks memory gets the room of their second copies. And while the store fails, a spare counts them as staying, since the loss of their owner would make them the last. A spare that was full before the outage, and has the lost node's durable copies, can still lack the room. Its restore then fails until the store is back.

**Tests.** Both scripts, which fail on 0.6.0. `outage_test.go` has the stories, and `TestAnHeirIgnoresADropThatCrossedItsReport` the crossing. `TestNoCopiesGoIfTheStoreCannotBeLookedAt` replaces a test that demanded the drop. The simulation no longer excuses nodes with little memory, and catches the old rule, planted as `memory-goes-unlooked`, at seed 169.

**Cost.** A lost node costs one transfer of a bundle, unless a repair has made it already. Nodes with less than 2.65 states, or with `--keep` above 1 and no further room, skip calls until the store is back. That is reasoned, and not measured.

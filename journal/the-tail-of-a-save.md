# The tail of a save

**Problem.** On 1,024 nodes, half to four fifths of a save came after 90% of the copies were done. The last were the largest shards on slow senders, where a hedge only splits the link.
The aims were a save within 1.25 times what the slowest link needs for its own bytes, under a fifth of hedges in vain, and no higher cost for a slow partner. [hedging.md](hedging.md) has the earlier rules.

**Method.** `test/measure/save-tail.py` runs 32 real agents in four racks. Each node has a link of 12 MB/s, and the eight of a rack share one of 24 MB/s. Shards are noise, from 0.75 to 33 MB.
After two saves, a case slows some links, and three more saves follow. The limit counts no headers or acknowledgements, which take about 4%. Every run ends with a restore, and its history is checked.

## Which end is slow
A push that lags shows only that one of its ends is slow, or a link that either shares with others. These kinds of evidence were weighed.

- **TCP's own counters.** A closed window shows a slow process at the partner, but a full node's window is closed between any two beats. A slow link looks the same at either end. Not built.
- **The delay to another partner.** During a save every link has a full queue, so it says nothing. Not built.
- **The leader's view of all copies.** Racks are paired, so one's slow uplink and the other's slow downlink slow the very same copies. Not built.
- **The hedge itself.** Chosen. What slows the sender slows both pushes alike, so a hedge goes on only if it promises to end 1.5 times sooner than its rival. Only then is the partner called slow.

0.7.0 also compared the two, one second after it had started the hedge. The benchmark showed [a fault in that](bugs/slow-partner-is-kept.md): the second went on handshakes, and the slow partner was kept for good.
A trial now starts at the hedge's first byte. It lasts for 1 s, or for a 32nd of what the rival still needs, and a push that is far behind gets a second trial with another partner. In the model, a slow sender wastes under 7% of its bytes.

Two more rules keep trials from starting. A push that will end with most others' is left alone, however slow it is for its size. So is one that is slow and nearly done, which 0.7.0 hedged after four times its usual time.
On a node that works only on a beat, nothing is judged before four beats.

## The largest first
TCP shares a link by streams. With equal shares the small bundles end early, and the largest goes on alone, at the rate of its own link and not of the shared one.
Two designs were built, in d59e752b. Both need the median size of all nodes' bundles, which now goes with the heartbeat, beside the median pace.

These are single runs on a busy machine, so they are only leads. Each is the last three saves, in times the limit.

| | Sound links | Two receivers at a tenth |
|---|---|---|
| 0.7.0 | 1.41 | 7.07 |
| Trials alone | 1.51 | |
| Small bundles start later, by up to half of the last save | 1.29 | 1.57 |
| **Large bundles get up to three times the streams** | 1.30 | 1.37 |
| The same, with a hedge at twice the usual time, and not three times | 1.40 | |

The later start finds a slow partner later too, and one long save would delay the next. It was taken out.
A full node keeps equal streams on each core, since its job waits for the core with the most work. So **large bundles do not go first on full nodes.**

## Results
0.7.0 and c7e9089b took three turns on a quiet 32-core AMD EPYC VM, with five cases side by side. A figure is the last three saves, in times the limit. Hedges are summed over the turns.

| Case | 0.7.0 | Now | 0.7.0: hedges begun; the first partner won | Now: begun; partners called slow; those that won |
|---|---|---|---|---|
| Sound links | 1.40, 1.44, 1.36 | **1.24, 1.16, 1.23** | 47; 30 | 13; 9; 0 |
| An uplink at a quarter | 1.05, 1.05, 1.06 | 1.06, 1.07, 1.07 | 75; 42 | 46; 17; 4 |
| Two receivers at a tenth | 1.49, 1.56, 1.50 | **1.60, 1.52, 1.76** | 47; 28 | 25; 16; 0 |
| A rack's links at 0.3, and a receiver at a tenth | 1.06, 1.05, 1.06 | 1.04, 1.06, 1.06 | 88; 51 | 60; 34; 2 |
| All racks' links drawn anew from 0.4 to 1 | 1.23, 1.29, 1.17 | 1.14, 1.19, 1.21 | 107; 71 | 58; 32; 2 |

Three more cases ran once on a busy machine. Two slow senders took 1.08 before and 1.06 now, short queues 1.25 and 1.16, and a rack's downlink at a tenth 1.73 and **1.95**.
The whole benchmark took 335 to 458 s of processor time before, and 417 to 453 s now. [The run on 1,024 nodes](where-the-time-goes-on-1024-nodes.md) has real links.

- **The aim of 1.25 is met, unless a receiver is slow.** The gain is on sound links, from the streams. A slow sender was near its limit already: its hedges cost far less than we had guessed.
- **The aim that a slow partner costs no more is missed in these runs,** by 7% at the median. 0.7.0's sevenfold saves, which two runs on the busy machine showed, did not come here.
  The cause was not traced. The first slow save is no worse, at 1.51 to 1.75 against 1.51 to 1.79, and the later ones are, when the slow partner is already passed over.
  So we suspect the substitute: it is chosen with no regard to its load, and one more large copy makes a rack's downlink 1.34 times as full.
- **The aim of a fifth in vain is met only for verdicts.** Of 108 partners that were called slow, 8 still won. But about half of the 202 hedges that began were in vain, against 61% of 364. A trial is the only evidence, so some must fail.

## What went wrong
- **Fewer streams for small bundles,** so that all end together. Every bundle is then a candidate for the last, and a lone stream stands still at each loss. With the next mistake, there were twice as many hedges as in 0.7.0.
- **Hedging at twice the usual time.** Under loss, equal streams differ by that much for a second or two. Such hedges won, and each put a further copy on a link that was full already. A hedge is also no longer credited with more than the usual pace.
- **The first benchmark** had 64 nodes, whose syncs shared one disk. Six cases side by side measured only that disk.

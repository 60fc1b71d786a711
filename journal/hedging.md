# When to give up on a partner

[The tail of a save](the-tail-of-a-save.md) has since changed how a hedge is compared with its rival.

**Problem.** A checkpoint is saved when its slowest bundle is. A timeout finds a frozen partner, but not one at a tenth of
its speed, and a second copy of everything would double the cost that matters most.

**Choice.** The owner compares the time that a push still needs with the time that a new one would take: its usual pace, or
its own disk's if that is slower. If the first is three times the second, it also sends to the next partner. Whichever copy
is whole first commits, and the other is cancelled. A partner that is slow but nearly done is left alone.

`kedge bench stragglers --nodes 2 --size 256MiB --repeats 3 --mode copy --store-rate 400MB/s`, on a shared 32-core AMD EPYC
VM at load 24, before the back-off below:

| At a tenth of its speed | To saved, ms | Against normal | To durable, against normal |
|---|---|---|---|
| Nothing | 330-453 | | |
| A partner | 457-515 | 1.32 | 1.07 |
| An owner's disk | 265-385 | 0.78 | 1.19 |

A slow disk needs no hedge: the owner's copy counts from memory, and the partner syncs. It even beat the normal case, probably
because all nodes shared one disk. [tiers.md](tiers.md) has the case where the partner is busy too.

**What went wrong.** The first version called any push slow after 100 ms with nothing sent, and hedged twice. With 1,000
agents on one machine it made 6,701 hedges, each with new handshakes, and fed the overload that had caused them. A starved
owner sees every partner as slow. Now time in which the owner's own timer ran late is not counted, a second hedge needs four
times the evidence, and the grace triples, up to 10 s, whenever a hedge does not win. With that, at load 108, the same command
gave 1.45 for a slow partner and 1.04 for a slow disk.

**Hopeless attempts.** When every disk was full for 0.4 s, the attempts begun meanwhile had whole copies that would never be
synced. They stayed open until their deadline and blocked newer ones. An attempt that no disk can take, or that no partner has
room for, is now skipped after a second.

**Reads.** All holders take chunks from one queue, so each serves in proportion to its speed. Once one runs out of work, the
others have 50 ms, and their chunks are then asked of the fastest. A reader calls a bundle corrupt only after every source has
answered twice. It first gave its turn at the store back between the two looks, and so waited for ever; the tests had granted
the store once and for all, and now grant it only on request.

## When the network itself is slow

**Problem.** 64 nodes of 200 MB on four machines sent two to three times the bytes of their copies, took 43-56 s to save, and then
stopped saving, with their processors idle. It was reproduced on one machine: 8 network namespaces of 4 agents, 16 MB each, behind
100 Mbit/s links. The floor is 5.1 s. One run each:

| | Deep queues: first save; later ones, s | Queues of 12 packets, 15-20% loss | Failed pushes there |
|---|---|---|---|
| Before | 25-28; 7-10 | 21-24; 10-25 | 109-112 |
| A stalled chunk goes again; a hedge that will lose is ended | 23; 8-12 | 19; 41, and a skip | 83 |
| And progress counted in bytes as they leave | 25; 8-9 | 21; 15-16 | 11 |
| And steady partners | **8.9**; 9-10 | **10**; 9-11 | 1 |

The logs were full of "a partner is slow", so hedges were blamed, and the first change made things worse. Progress came in whole
chunks, a chunk took seconds, and so every push looked stuck and no race could be judged. `TCP_NOTSENT_LOWAT` makes the bytes written a
fair count of those on the wire. A push also starts with two streams now, and gains more only while chunks are quick.

Logging each push's start showed the main cause, which was no hedge at all: three pushes began within 100 ms. The leader balanced
partners by bytes again whenever a node first reported its size, and a partner that drops out of the list counts as lost. It now
ignores sizes until every rank of a run has one, and keeps a former partner at the end of the list.

Not built: hedging only once the leader sees that most other bundles are done. It cannot feed congestion, but a slow partner would then
cost twice the normal time, against a target of 1.5.

## The first save
A new agent has no habit, and assumed 250 MB/s, or its disk's pace. On slower links [all 1,000 hedged](a-thousand-coupled-nodes.md).

- **Never hedge a first save.** A slow partner would cost it tenfold, and the habit would be learnt from that. Not built.
- **Time the link at the start.** An idle link says little about one that a whole rack is filling. Not built.
- **Ask the others.** Chosen. Each answer to a heartbeat has the pace of the node's quickest push so far, and the next heartbeat has the median.
  It is there within 2 s, and an 8 s push is not judged before that anyway. Until then only 1 MB/s counts as slow.

In the model, with links of 20 MB/s, a partner at half of the others' speed is left alone, and one at a tenth is hedged and costs under 1.3 times a usual save.
With 12 real agents of 40 MiB behind one 600 Mbit/s link, the first save had 12 hedges and took 7.2 and 7.9 s before, and had none and took 6.9 s in three runs after.
A node's own habit still comes first, since nodes with tiny states would report a pace that is all latency.

## A slow leader, and calls back to back
**Problem.** `slow-partner` once saved nothing for a minute, and would not do so again. Its log showed that the slow node had been the leader.
Making that so on purpose, for 40 s, stopped three runs of eight. This is now the scenario `slow-leader`: six nodes with 0.1 to 3.6 MB each call
without a pause, and the leader's link takes 2 MB/s.

Up to eight open attempts on each node all pushed to their first partner, the leader, and each found out anew that it was slow. The heartbeats'
answers queued behind those bytes. Nodes were declared down, their attempts were skipped, and new calls opened new pushes.

Three changes were built, and then switched on alone. Each row is eight runs on 8-core VMs, two at a time.

| | Runs that stopped | Saves in about 42 s | Longest time without a save, s | Nodes declared down, in all | Hedges |
|---|---|---|---|---|---|
| Before | 3 | 10-394 | 0.8-60 | 9 | 131-415 |
| Bundles go in order | 3 | 9-454 | 1.0-60 | 21 | 10-184 |
| A partner that was outrun comes last for a minute | 0 | 52-325 | 1.2-10 | 1 | 57-173 |
| A push that has lost ends at once, and its sockets are reset | 0 | 203-394 | 1.0-1.4 | 0 | 123-747 |
| The last two | 0 | 233-382 | 0.7-1.8 | 0 | 152-197 |
| **All three** | 0 | 421-547 | 0.8-1.2 | 0 | 10-83 |

Our first guess was the number of open pushes, and the second row refutes it. The cause was the pushes that had been given up. A closed socket
goes on sending what it holds, and a slow push also ran on until its checkpoint was saved, which that very traffic delayed. `SO_LINGER` of 0 drops those bytes.

The order is kept because it nearly doubles the saves, and for large states. Checkpoints commit in order, so bundles that share a link are all late.
On the simulated clock, with copies of 500 s and a call every 300 s, the first save took 703 s when shared, and takes under 570 s in line.
That is probably also why calls every 10 s took 47 to 80 s on 1,000 nodes, but that run was not repeated.
A bundle holds the others up only while it has bytes to send, so a rank that never calls blocks nobody. A waiting bundle makes no progress
of its own, and the leader at first skipped it as overdue. A node's progress now counts for its later attempts too.

A minute of memory is short on purpose. At 5 minutes between checkpoints it changes nothing, so a hedge that congestion won by chance does not give
another node two copies to take at the next save. Handing the lead to another node was not built: it would not help a slow node that merely votes or holds copies.

A leader whose slow link is full of copies that are needed still delays every commit. With a hung disk on the owner, a cap of one snapshot, and a leader at 0.5 MB/s that had
to take the second copy, saves came up to 14 s apart. With another node as the leader they came every 2 s. Saving never stopped.

# Large bundles in time, and streams that wait

**Problem.** On 1,024 nodes with shards of 12 to 550 MB, a drain got 88% of a store of 32 stripes, and a cold restore 91%. Bundles began in a random order, so some of the largest began last, and ran alone. With 2,048 agents, [3 of 14 figures](two-thousand-real-agents.md) were under 90%. The aims were 95% for the first, and 90% on every try for the second. A model did this work.

## Two benchmarks

`TestTheStoresRate` plays the real leader against emulated nodes and stripes, at full size, on a simulated clock. It gave the old leader 91% and 93% for the case above. `test/measure/store-at-scale.sh` has real agents, and now stripes and uneven shards, at a sixteenth of the bytes.

## The order

These are emulated shares of the store's rate, as drain and cold restore, and medians of five seeds, or three in the last column. The last three columns have the new tuner and waiting streams, so the second shows what those gain by themselves. Only the last has the tuner's two final changes.

| | Before | Random order | Largest first | **Largest in time** |
|---|---|---|---|---|
| 1,024 of 12 to 550 MB, dealt evenly to 32 stripes | 91, 93 | 96, 99 | 99, 99 | 99, 99 |
| The same, beside saves that leave links too slow | 82, 94 | 83, 96 | 88, 99 | 88, 99 |
| The same sizes, drawn at random, on one address | 91, 93 | 94, 95 | 97, 99 | 97, 98 |
| With a knee just above the need | 91, 97 | 95, 96 | 89, 97 | 96, 98 |
| Drawn at random, on 32 stripes | 76, 72 | 74, 72 | 80, 72 | 80, 72 |
| 2,048 of 40 GB, a third of them land, beside saves | 87, 98 | 93, 99 | 57, 94 | 95, 95 |
| 2,048 of 10 to 30 GB, on slow links | 88, 93 | 92, 94 | 97, 99 | 95, 98 |
| 2,048 of 1 to 3 MiB | 97, 93 | 97, 96 | 96, 90 | 97, 94 |

**Largest first** is the textbook's answer, and is the commit "tasks: give out the store's slots in one place, the largest bundles first". It changes the mix of streams all the time. Small bundles wait for answers and sparse ones for their cores, so the end of the drain needs far more slots than its start, and the tuner follows late.

**Largest in time** keeps the random order, and moves a bundle to the front once all that waits would last less than one and a half times its own time. The ocean's restore loses 3 points by it, probably since the bundles of land all fall due together, and hold slots while the store has little to do.

Nodes of one size differ by their packed bytes, so the record now has those. A checkpoint of an earlier release goes by its raw sizes.

**What still misses.** Where sizes are drawn at random, the fullest of 32 stripes has about 1.35 times its share. A node reads only through its own address, so 72% is that restore's limit. A drain can move a bundle only to its other holder. The case beside saves has no rung that suits both of its phases: one is too few for the slow links, and the next is past the knee.

## Streams that wait

A look at a higher rung could not be taken back. Readers kept their turns, and a drain was cancelled if it had done under a fifth. Now the youngest long streams wait, and keep their work. A reader loses its turn, as it always could, and a drain is given a rate of one byte a second. So neither needed new code on the nodes.

## The tuner

The restores of 83% had at most 18 transfers for 30 s. The emulation showed how that can happen, and fell to 87% itself. One sample of the next rung was taken while the ranks started, and a running mean needed four more looks to forget it.

| Change | Why |
|---|---|
| A look is compared only with the samples just before and after it | A bad moment is forgotten at the next look. |
| A higher rung must beat one of the two, and a lower one both | With only the sample before, the ocean's drain wandered between 9 and 45 slots, and got 67 to 83%. Saves change the rate only while links are the limit, and then more streams are right. |
| It stays one rung above the fewest that fill the store, if that does no harm | It used to stay on a rung within 5% of the next, which is the whole allowance. |
| A sample has whole heartbeats, and leaves out those just after a change | Bytes arrive at heartbeats, but time was counted at each step. A first sample of 8 s was an eighth too low. Samples now need 16 MiB a slot, and not 64, which took one server with a knee of 4 from 79% to 91%. |
| A look that has cost much is repeated later, from the second time on | One server with a knee of 16 went from 88% to 90%. From the first time on, one bad moment cost a restore 10 points, so that is not done, and half of the gain is lost again. |
| Short streams are not judged by their own times beside many long ones | The first sample came from the short ones, and the look after it from the flow, which flattered a rung past the knee. One real drain in three got only 88%, and so did the emulation at that size. With the next row, that became 97%. |
| A look is cut short once it is 5% worse, and not 15% | A look past a stripe's knee costs 8%, and lasted a quarter of a short drain. |

Leaps of two rungs were tried again, now that they can be taken back. They changed no case by more than a point.

## Real agents

These are shares of the store's rate on a quiet machine of 32 cores, with no disks. Every restored byte was right.

| | Drain, % | Cold restore, % |
|---|---|---|
| 1,024 agents of 0.75 to 34 MB, 32 stripes of 10 MB/s with a knee of 4: 0.7.0 | 80.9, 82.7, 80.9 | 87.3, 88.9, 89.0 |
| In turns with it, before the tuner's last two changes | 95.7, 88.0, 94.5 | 94.4, 92.7, 93.3 |
| Now, half an hour later | 95.5, 95.8, 96.1 | 96.0, 95.1, **92.9** |
| 2,048 agents of 2 MiB, 120 MB/s at 50 ms: two tries of an earlier build, and one now | 94.6, 96.7, 93.4 | 95.7, 96.8, 97.8 |

So the drain meets 95%, and the restore in two tries of three. Its bytes need only 40 s here, so each second of the launch or of a look costs 2.5 points. The slow try was not traced. 0.7.0 was not run again with 2,048 agents; [it had got](two-thousand-real-agents.md) 92 to 95% and 83 to 84%. The first starts took 3 to 5 s with 1,024 agents, and 6 to 7 s with 2,048.

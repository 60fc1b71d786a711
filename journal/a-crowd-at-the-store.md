# A crowd at the store

## Problem
With 2,048 real agents on 128 machines, a second allocation formed no cluster in 4.5 minutes. Only 355 agents got as far as "agent started".
The store's first stripe had 2,030 reads asleep in its throttle, and sent 3 of its 45 MB/s. Even the first start, on an empty store, made 86,000 requests.

Three things made it so.

- Each agent read the log's newest entry three or four times: to check the server, for the identity, for other jobs' copies, and to follow the lease. With a roster of 2,048 that entry has about 76 kB.
  That is just over the 64 KiB that the test store lets pass as small, so 2,030 readers took it 22 times past its knee. At 2 MB/s, one round of reads takes 77 s.
- Each read had a deadline of 10 s, however well it was getting on. So nearly all were given up, and begun again.
- The test store kept the booking of a read that had been cancelled, so its queue only grew. A real server would have done better there, but not with the first two.

## Options
All but the last were worked out on paper only.

| Option | Requests a node | Why not |
|---|---|---|
| Read the entry once, with no deadline | about 20, and 3 at each look | 155 MB for each new entry, and a start writes ten |
| A small head in each entry, read by range | 3 at each look, and a new allocation looks for 17 s | Few bytes, but 50 requests or more |
| A file that names the leader, and nothing else | 2 | Unsafe. A node that has joined epoch 8, and restarts, could follow a stale file to the deposed leader of epoch 7, and echo its commits |
| One agent reads for the rest | 2, and 1 for each miss | Chosen |

## The usher
The third option fails since an agent must know of every claim that came before its own start. That needs a read which begins after the start, but the agent need not make it.
So a guest asks the usher, and the usher answers from its next read, which serves all who have asked meanwhile. The guest judges the entry and the lease by the same code as a read of its own, but never claims.
The note that names the usher is then only a hint. Two ushers, a stale one or one of a deposed epoch give answers that are just as right.

If no usher answers, each agent draws for a turn, so that about 4 read the store, and 4 times as many at each further miss. A lone agent among 2,048 therefore waits about 5 s, once, if the usher has died. Growth by 2 would make that 10 s.
Two draws are at least 20 of the store's answers apart, and [a rest grows to that](bugs/slow-first-read-delays-start.md), so a slow store gets a slower crowd. A store that takes no writes has no usher, and after five misses all read it, as they used to.

Voters always read for themselves. So do all agents of a cluster of 32 or fewer, where the draw would cost more time than it saves.

## Deadlines
A look at the store, and a claim, now end only when the store has sent nothing for their limit. A look that has run out gets twice as long, since a store that queues its readers sends nothing until their turn.

## Measured
256 real agents on one machine, with names so long that the log's entry has 78 kB, on a store of 2 MB/s with a knee of 4. These are single runs, until every agent had joined an epoch. The store still kept cancelled bookings.

| | Before | Requests a node | After | Requests a node |
|---|---|---|---|---|
| A new store | 4 s | 41 | 2 s | 3.8 |
| A new allocation, with the old agents frozen | none had joined after 45 s | | 10 s, of which the lease is 8 | 3.5 |
| The same allocation, after all were killed | not run | | 3 s | 3.4 |

With 64 agents a start takes 4.5 to 8 requests a node, since the usher and the leader need about 300 whatever the size.
At 2,048 nodes the lease of an allocation that was killed lasts 17.3 s, which no start can undercut.

On 128 machines, 2,048 agents then started on a new store in 3.3 s with 6,643 requests, or 3.2 a node. A new allocation had joined after 19.5 s.
When all five voters of 64 agents were killed, the rest were in a new epoch after 2 s and 337 requests. When they were frozen, it took 3 s and 256.

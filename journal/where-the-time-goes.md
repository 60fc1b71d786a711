# Where the time goes with 2,048 agents

## The question for many machines
No run has had the brief's 2,048 agents on links of their own. On one machine they never finished a cold restore, but there they shared 12 cores.
How far is each phase of the main job from what its links and its store allow, and is the rest lost to work, to a tail or to waiting?

## The method
128 VMs of 8 AMD EPYC cores ran 16 agents each, in 64 racks of 32. Each agent had one rank with 100 MB of noise, so a checkpoint was 205 GB.
That is the brief's number of nodes, and a four-hundredth of its bytes. Ranks met every 100 ms, slept in between, and saved every 50 s.
32 more VMs each served a stripe with `kedge store serve --rate 45MB/s --knee 4`, and the first of them kept the small files.
The network is a tunnel on the same cores, and the hosts stole a fifth of the time, so machines differ by more than at a real site.

`scripts/host.sh` ran it, and `scripts/phases.py` gives the figures. Each agent logs when its bundle reached each stage, and each host records its cores, link and disk twice a second.
The limit of a save is plain TCP of the same bytes between pairs of the same VMs, just before the run: 4.6 s on the fastest, 8.7 on the median, 14.4 at 90% and 26.9 on the slowest.

## The first table
This is one run of the code as it was before nested domains. Times are in seconds from the start of the phase.

| Phase | Took | The limit, and how it is counted | Half | 90% | Last | What machines did until the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| First start, to joining the epoch | 10.0 | About 2: a few requests a node, at 0.2 ms each | 9.5 | 9.7 | 10.0 | They waited for the store, which answered 41,000 requests, one at a time. | All waited alike. |
| Pause | 0.11-0.32 | 0.05: one copy | under 0.01 | | p99 0.02-0.05 | They write-protected their pages. | |
| Save: hash and pack | | | 0.13-0.16 | 0.20-0.26 | 0.6-1.3 | They computed. | |
| Save: own disk | | | 0.5-0.7 | 0.7-7.8 | 1.3-39 | Disks were 8-27% busy. | Some disks fell to a crawl. |
| Save: at the partner; seven saves | 32-45 | 26.9 on the slowest link; about 9 if the work were spread by speed | 8.6-9.6 | 15-18 | 28-45 | Sending took 98% of a median node's time to its copy. Cores were 7-9% Kedge and ranks, 10-12% tunnel and kernel, 17-23% stolen, and otherwise idle. Links sent 114-140 MB/s. | The last 1% were on 4 to 11 machines, with 26-52% stolen. Twice the commit waited 7 and 11 s more for a disk. One save shared its links with a repair. |
| Restore after a rack was wiped | 8.8 | 8.7: the rack's bytes on median links | 1.5 | 3.7 | 8.7 | Survivors read their disks, and cores were 21% busy. | The new nodes read from peers. |
| Drain | **350** | 142: the store's rate | 157 | 286 | 350 | Nodes waited for a slot. Each stripe took in 24 of its 45 MB/s. | A bundle took 14 s at the median, 78 at p99 and 118 at most. |
| A new allocation's start and cold restore | **Never**; stopped after 270 | 142, and the start | | | | All waited for the first stripe, which sent 3 MB/s to 2,030 readers. | No cluster formed. |

Single requests: a call with the rewrite of its state had a p99 of 0.56 s and a most of 1.28. A shard's read took 0.34 s at the median and 5.1 at p99.
The history checker found no violation in 7 saves and 2,048 restored shards. It did not judge the cold start, which had no restore to judge.

## What it says
- **Coordination comes first.** The start of a second allocation collapses, so the main job cannot go on at this size on a store whose small files lie on one slow stripe. Agents gave up 5,589 reads at their deadlines, and began them again.
- **The drain overloads the store.** The tuner went from 30 slots to 345, where the stripes slow down beyond 128 transfers in all. 1,384 of 3,417 uploads were aborted. A second drain, with no saves beside it, was no faster, so the links were not the cause.
- **A save is half tail.** It is within 1.2 to 1.7 times its slowest link, but 3.6 to 5 times the mean. A slow sender cannot be helped, since its bytes must leave over its own link. Only a slow receiver can be avoided. A save had 217 to 709 hedges, and we did not measure what they cost or gained.
- **The work of a save hardly shows.** Hashing and packing are 2% of it here, because the links are slow and the ranks sleep. This run says nothing of what a checkpoint costs full nodes.

The first rehearsal, with 64 agents, showed neither of the two large faults.

## The second table
This is one run, after [the usher](a-crowd-at-the-store.md), the shares of the gateways, rows, the cache and the changes for full nodes. The store and the job were the same.
To save the budget, each VM had 4 cores and not 8, so **the saves and pauses cannot be compared with the first table.** The start, the drain and the cold restore wait for the store, and can.
Plain TCP took 4.9 s on the fastest VM, 7.9 on the median and 20.7 at 90%. Four VMs had not finished when their peers left after 45 s.

| Phase | Took | The limit | Half | 90% | Last | What machines did until the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| First start, to joining the epoch | 7.2 | About 2 | 3.3 | 3.3 | 7.2 | They waited for the usher. The store had 6,643 requests, or 3.2 a node. | Not traced. |
| Save; three saves | 62-84 | Over 45 on the slowest link | 8.1-9.1 | 17-21 | 61-84 | They sent. Cores were 11-12% Kedge and ranks, 20-23% tunnel and kernel, and 9-11% stolen. | Each time the last 1% were on two VMs that had 63-65% stolen, and sent 24-28 MB/s. |
| Drain | **190**, or 75% of the store's rate | 142 | 100 | 163 | 190 | Nodes waited for a slot. Each stripe took in 38 of its 45 MB/s. | A bundle took 10 s at the median, 30 at p99 and 49 at most. 278 of 2,284 uploads had been aborted shortly before the end. |
| A new allocation's start | 19.5 | The old lease, 17.3 | 19.4 | 19.4 | 19.5 | They waited for the lease of agents that had been killed. | All waited alike. |
| Cold restore | **178**, or 80% | 142 | 81 | 141 | 178 | Nodes waited for a turn. Each stripe sent 44 of its 45 MB/s. | A shard took 7.3 s at the median and 22 at most, so no stream was slow. A node reads only through its own stripe, and some stripes were left with work. That was not traced further. |

A call with the rewrite of its state took 0.6 to 0.8 s at the median, and 3.3 s at p99. **The checker fails promise 6 on this run,** with 1,411 violations. With a limit of 10 s for pauses it finds none.
Sixteen ranks rewrote 1.6 GB on four cores, and waited for those. The worst calls came while the last save was still open, and needed a second buffer. Four calls were skipped for that.
The first launch had saved nothing when its rack was wiped after 105 s, so this run has no restore from peers.

## What stands in the way
- **A slow machine sets the time of every save.** Two of 128 made it 4 times the time of the 90%. Under `kedge run` [such a node is evicted](bad-nodes.md) if its ranks lag too, but this rig starts its ranks by itself.
- **The drain's tuner still wanders,** between 68 and 230 slots, and its tail is 27 s. The tuner and the hedges have been changed since, and that has run only in a model and with 40 agents.
- **The gateways' shares need gateways that can be told apart.** They are known only for a bucket that nodes reach at different addresses. A directory on a striped file system counts as one, and was not tried at this size.
- **The cold restore has a tail of 37 s,** after running at the store's rate.
- **The bytes are small.** With 40 GB a node, the starts and the tails above would weigh far less beside the 2,000 s of a drain.

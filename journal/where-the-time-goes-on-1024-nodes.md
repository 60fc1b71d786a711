# Where the time goes on 1,024 nodes

## The question for many machines
One machine cannot show a save's tail on links whose speeds differ as real machines' do, nor a store of 32 stripes under 1,024 agents.
After the changes to [hedging](the-tail-of-a-save.md), to the store's slots and to the loss of a leader, how far is each phase from its limit, and are saves quicker than in 0.7.0 on the same machines?

## The method
128 VMs of 4 AMD EPYC cores held 8 nodes each, in 32 racks, as an ordinary user. Shards were noise, from 12 to 550 MB, and 205 GB in all. Ranks slept between barriers, so this shows no runtime lost.
32 more VMs each served a stripe of 26 MB/s with a knee of 4. The network is a tunnel on the same cores, and VMs differ by up to twice. `scripts/host.sh` ran it, and `scripts/phases.py` gives the figures.

The build was 1c271a17 with 7b05344b. A job of 0.7.0 ran on the same VMs, and the two saved in turns, 40 s apart. Both had `--keep 1` and `--disk 5GB`, to share the disks, and 0.7.0's drain was held to 1 MB/s.
It is one run. The column for 0.7.0 is from this run where it says "in turns", and otherwise from an earlier run on other VMs of the same kind.

## The table
| Phase | Took, s | 0.7.0 | The limit, and how it is counted | Half; 90%; last | Until the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| First start, to joining the epoch; twice | 2.2 and 2.2 | 16 and 22, in turns | About 2: the start of the processes, and a few requests | 2.2; 2.2; 2.2 | They waited for the first claim. | All waited alike. |
| Pause of a call | Median 0.05 to 0.06; p99 0.32 to 0.40 | | One copy | most 1.1 | They copied. | 8 ranks had 4 cores. |
| Four saves | 22.2, 19.5, 17.2 and 16.2 | 26.8, 22.4 and 16.6, in turns | 18.6, 19.3, 15.0 and 14.9 on the slowest link, and 6.7 to 7.5 on the median one | 4.6 to 4.8; 8.5 to 9.3; 16 to 22 | They sent 167 to 185 MB/s. Cores were 13% Kedge and ranks, 33 to 36% tunnel and kernel, and 8 to 9% stolen. Disks were 12 to 19% busy. | Large shards, on or to VMs with 26 to 53% stolen. |
| Drain | 252, or 97.5% of the store's rate | 279 | 246: the bytes over the store's rate | 128; 249; 252 | They waited for the store, which was full. | The last tenth ended within 3.4 s. |
| Noticing the leader's silent rack | 7.0 | 9.3 | About 3, as for another node | | A new leader stood after 2.0 s. | It then waited 5.0 s for the rack's nodes to return. |
| Restore after that, and after a lost VM | 10.7 | 9.6, with no lost VM | 8.4: a new VM's bytes at 190 MB/s | 1.2; 3.0; 10.7 | They read their own disks, which were 31% busy. | The 40 new nodes read from peers. |
| A new allocation's start | 13.1 | | The lease of the agents that were killed | 12.4; 12.4; 13.1 | They waited for that lease. | All waited alike. |
| Cold restore | 258, or 95% | 270 | 246 | 155; 247; 258 | They waited for the store, which was full. | Not traced. |

A link's limit is its VM's own bytes, over the rate at which it sent while three or more of its copies were under way. A VM whose partners are slow sends less, so this can overstate the limit.
By that count the saves took 1.19, 1.01, 1.15 and 1.09 times what the slowest link needed. 0.7.0's took 1.12, 1.45 and 1.13 times. The machines grew quicker during the run, so **three turns cannot tell the two apart.**

| In each save | Hedges begun | Partners called slow | Of those, still the first to have the copy |
|---|---|---|---|
| Now | 31, 47, 67 and 60 | 19, 33, 37 and 39 | 0, 1, 1 and 1 |
| 0.7.0 | 36, 140 and 127 | the same | 8, 38 and 30 |

Of 205 hedges, 77 ended in their trial or lost before it was over, and 3 lost after it. So 2% of the verdicts were wrong, but 39% of the hedges that began were in vain.
Half of the copies now end a second later, at 4.7 s for 3.6, since the small ones give way.

## Faults that we had not planned
- **One VM fell to 73% stolen,** during the fifth save and 0.7.0's fourth. They took 56 and 76 s, and overlapped, so they are left out above. That VM's two largest shards were last in both.
- **The two jobs then filled some disks,** since both now had a checkpoint open, and another VM's disk hung for good. The sixth and seventh calls were skipped, and that VM was replaced. The second drain had these faults and the silent rack in it, and took 348 s.

The checker reports 20 violations. Eighteen follow from the lost VM's records of steps 4 and 5, which went with it. We computed its ranks' 16 digests again, and each matched what was restored. So all 2,048 restored shards were exact.
**The other two are pauses** of 4.0 and 0.9 s on the starved VM. Without the ranks' own work and their waits for a core, they are 29 and 3 ms over the limit of promise 6.

## What stands in the way
- **The slowest machine sets the time of a save,** at 2.2 to 2.9 times the median link's. Its own bytes must leave over its own link, so only its replacement would help.
- **A new leader waits 5 s** for nodes that were lost with the old one.

# 1,000 nodes with nobody watching

**The question, written before the run.** Do 1,000 nodes, with a few hundred MB each and a throttled store, get through a bad node, a lost row of racks and an end on keepers, exactly and with no person?
What are the pauses' p99, the time to saved, and each recovery? In [the earlier runs](a-thousand-coupled-nodes.md) a person relaunched the ranks, so `kedge run` has never had such a job.
One machine has neither the memory for the shards nor links that can be cut.

The run is judged by `kedge chaos check --skew 100ms --progress 3m`, with its other limits as they are.

**The answer is yes, in one run.** `kedge run` got through all three and exited with 0. The checker found no violation, and all 4,000 restored shards had the digest that their rank had taken of every byte.
No call was skipped. **Both drains missed 90% of the store's rate,** with 87 and 89%.

## The run
142 VMs of 8 AMD EPYC cores held 8 nodes each: 1,000 with a rank, and 136 spares. A rack was 32 nodes, and a row four racks. 36 more VMs served one S3 bucket of 832 MB/s with a knee of 128, and another ran this, with the build 3c50f10b:

    kedge run --store s3://… --hostfile hosts --shell STAND-IN --ranks 1000 --spares 136 --shrink always -- kedge chaos rank
    # each rank: --bytes 200MB --even --mode auto --pace 50s --last-step 9 --barrier …

- **The machines have no ssh server, MPI or Slurm.** So the shell is a stand-in, which is not in the repository. It can ask a node only for its agent or its rank. The node builds the arguments, adds its own directory, domain and ports, and passes input, output and the exit status as ssh would. It also tells each rank where its parent in the barrier is. So no time for a login or for MPI's start is in these figures.
- **One setting is not the default.** Eight agents share a disk, so each has `--disk 3GB`. Everything ran as an ordinary user.
- **The ranks sleep between barriers,** so the run says nothing of runtime lost. Their state is noise, and all shards have one size.
- **Eight nodes share a tunnel,** which sets the time to saved. Such machines vary, by up to twice.
- The checker had the ranks' records and the faults. It had no lists of checkpoints, samples of memory or reference run, so it did not judge the promises that need those.

## Results
| | |
|---|---|
| From `kedge run` to its first launch, with 1,136 agents | 5.7 s |
| The pause with the rewrite of the state, over 10,000 calls | Median 0.19 s, p99 0.50, most 1.04. The call alone took 0.94 at most. |
| Nine saves | 20.1 to 28.3 s, median 25.5 |
| A rank is killed, between saves | Every rank had its state 7.2 s later. |
| It is killed again, 10 s into a save | Its node was evicted, and the job resumed after 21 s. The new run waited 14 s of that for the open save, and then had it. |
| A row of 128 is cut off and powered off, 14 s into a save | About 28 s: 3 to notice, 9 for the [rule for three racks](../docs/reference/faults.md), and 16 from the relaunch. Nothing was read from the store. The next save took 25.5 s. |
| The job ends | 711 of the 1,008 nodes were let go after 49 s, and 297 keepers ended the drain after 271 s. That is 58% fewer node-hours than if all had waited as long. |
| All disks are emptied, and the job is run again | It restored the last step from the store. We had lifted the throttle, so its 122 s say nothing of the store's rate. |

The job also met a fault that we had not planned. The disks of 39 nodes were at times called slow or silent, and it saved without them.

## What is left
- **A drain has a tail of about 25 s.** The store ran at its full rate, and then at a tenth of it. In the last drain, the final five bundles went at most two at a time, each starting as another ended, at 2 to 9 s each. So we guess that two keepers had queues, and the idle holders of the other copies did not take from them.
  The first drain, of 278 s, ended in the same way, but also had the lost row in it. The restore at the end spent its last 50 s at a twentieth of its earlier rate, and that was not traced either.
- **The verdict on the bad node came too early.** `kedge run` said that the job "gets on without it" when the crashed launch's last save committed, before the new launch had restored. It was right here, but had no ground yet.
- **A restore's tiers mislead.** The one from the store counted 108 of its 200 GB as from memory, and the one after the row only 1.6 GB as from peers, where 25.6 had to move. Bytes that an agent has fetched ahead seem to count as memory.
- **The event for the first drain has no duration.** The lead had been handed over 7 s before.
- Agents called a partner slow 993 times in ten saves. We did not measure what those hedges cost or gained.

## Three rehearsals
- **Eight nodes on one machine with a load of several hundred.** `kedge run` blamed the rank whose shell ended first, which in four crashes of eight was a neighbour that had left the barrier. It evicted a sound node, and the bad one only at the eighth crash. The supervisor now keeps the agents' suspects too, but that rehearsal was not repeated. On separate machines the right rank was named in all six crashes.
- **32 nodes of 200 MB on four machines** broke no promise. While the job ran, the drain got only about 60% of a store of 40 MB/s with a knee of 6. Nine keepers then filled it.
- **1,152 nodes of 5 MB on 18 machines** got through the same faults, with 3,000 shards exact. **The checker failed it on promise 6:** one call of 9,000 held its rank for 552 ms, beyond its own work and its wait for a core, where 550 is allowed. Each machine had 64 agents and as many ranks on 8 cores.

# Trying to break the record of health

A model that wrote none of [that record](sick-racks.md) tested it with real agents under `kedge run`. The shared machine had a load of 250 to 500 on 32 cores,
and the versions did not alternate. Times run from the fault until the job has its pace again. Each fix has a story or a unit test.

## A restore fell back beside living holders
A leader in a lossy rack lost the sessions of both holders, and a restore took an older checkpoint. Their soundings still came. Reading the code found two more ways to the same loss:
a new epoch stopped waiting for the keepers of its records, and one failed trial of reach over a lossy link counted as proof.

All three now wait, for up to 20 times `--restore-wait`. Without a limit, a firewall that passes datagrams would stop the job for good.
- Reports used to list only the paths with something amiss. To take no entry for a sign of life would fail where an agent cannot open its UDP port.
- The leader could ask about the nodes that it misses, but a restore can choose before the answer comes.
- So reports list every peer that is heard, which is about four short entries. Emulated nodes send none, and the cost at 8,192 nodes was not measured.

A killed holder is heard for two more beats, so a fallback can come that much later.

## A lossy rack with most of the nodes
Racks of 1, 1 and 3 nodes, of which the last leads and loses 33%. The trouble was never the verdict, but that Raft needed a lossy voter.

| Step | Seconds in each run |
|---|---|
| Before | 15, 22, 25, 28 |
| Three voters, where five would give one rack a majority | 3, 5, 5, 10, 15, 27, 33 |
| A voter that drops out over a lossy path keeps its seat | 4, 4, 4, 5, 6, 7, 12, 13 |
| No sick voter is traded for another | 4, 5, 7, 8, 8, 9, 9, 10, 10, 11, 15.6, 15.9 |

The first step looked sufficient, and was not. The sick leader lost a healthy voter's session for 2 s, and gave its seat to a neighbor. In two other runs a healthy leader fell, probably since a trade seats a
fourth voter for a while. The last step closes that, though these runs show no gain from it. The last twelve runs had one relaunch in all.

## Other findings
- **Two lossy racks of five** hid each other, since each was compared with paths that included the other's. They were not both left within 75 s. The worst racks are now set aside while another is judged, and the job
  is back after 10 to 13 s and one relaunch. A first version took 53 s: two racks behind one switch reach each other well, so neither scored high enough to be set aside.
- **A thin rack with uneven shards** was not found. A node's bytes were compared with the median node's, whatever its size, and most nodes had to crawl though the link was enough for the small shards.
  Both now go by size. With racks of four, the job is back after 13 s. A rack in which only one node crawls is still blamed late or never: one run took 64 s, and in another the rack still got copies after 75 s.
- **A lossy leader** in an idle rack took 6, 6, 9, 14, 26 and 27 s. In one slow run it and its neighbor each won an election after it had resigned. A seat with no clear path was then made to wait
  three election timeouts before it stood. That gave 7 to 20 s in 15 runs, with 5 over 15 s, and would slow every election under a general loss. It was not kept.
  Most of the time goes before the leader resigns (6 to 9 s), and before the voters notice (4 to 8 s). To drop its unsent Raft messages as it resigns was not tried.

## What held

| Fault | Outcome |
|---|---|
| All links thin: shards from 1 to 10, one rack with five times or a fifth of the state, diskless | No verdict or relaunch in 11 runs |
| Every disk stalls for 0.7 s at a time | None |
| All lose 2%, 5%, 10% or 20%; all datagrams are dropped | None |
| Four such clusters on one busy core | None in three. In the fourth, `kedge run` found no leader as it started |
| A thin rack of diskless nodes | One relaunch; 10, 16 and 22 s |
| A thin rack of spares | Not noticed, and it keeps the lead. All 78 calls were saved |
| A watched job with a rack at 33% | One relaunch, resumed after 7.4 s |
| A rack heals, and another then falls sick | The first takes the second's ranks; two relaunches in all |

A general delay was not tried, as the kernel had no `netem`.

## Too few spares at 33%
Saves in a run of about 30 calls, with 256 KiB a rank. Two or three came before the fault.

| Options on the sockets for copies | Saved |
|---|---|
| None | 6 |
| Linear timeouts | 7, 8 |
| And a timeout of at most 1 s | 7, 7 |
| And of at least 20 ms | 7, 11 |

None was kept. Even the best would not move a real shard, and that needs a transport which does not take loss for congestion.

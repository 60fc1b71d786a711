# What the fixes since 0.3.0 cost

Each file in [bugs](bugs/) says what its own fix costs, mostly in time after a fault. This page measures what they cost together when nothing goes wrong, and after one lost node.

Release 0.3.0 (commit 20ecaeb) and release 0.4.0 (commit c3331b6) took turns, three times each, on an otherwise idle VM with 32 AMD EPYC cores. Each ran its own benchmark program:

    sudo kedge bench job kedge --nodes 4 --ranks-per-node 7 --size 312MB --link 39MB/s --drain 15MB/s \
      --data global_ocean.f64be --without-avx512 --checkpoints 1 --lose-node --repeats 1

A cell has the median and the range. [Performance](../docs/reference/performance.md) explains the rows.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Runtime lost with barriers every 20 ms, replayed, % | 0.91 (0.85-0.98) | 0.94 (0.85-0.96) |
| With barriers every 1 ms, replayed, % | 1.12 (1.05-1.24) | 1.17 (1.06-1.25) |
| Pause, ms | 191 (170-203) | 198 (183-201) |
| Time to saved, s | 5.0 (4.8-14.2) | 7.5 (4.8-11.4) |
| An agent's memory, in states | 1.08 | 1.08 |
| Agents' processor time, s for a GiB | 2.29 (2.16-2.58) | 2.37 (2.31-2.74) |
| Restore with no node lost, s | 0.98 (0.73-1.00) | 1.15 (0.75-2.28) |
| Restore after a lost node, s | 4.50 (4.47-4.63) | 4.54 (4.46-4.60) |

The ranges overlap in every row, so three trials show no cost. They do not rule one out: every median but the memory's is higher, and the time to saved varies too much to compare.
One restore with no node lost took 2.28 s, and one took 2.46 s in a like comparison of commit 18eddeb. No restore of 0.3.0 took over 1.01 s in either, and the cause was not found.
The fixes that came after c3331b6 are not in these figures. Their files in [bugs](bugs/) give their costs, and one adds to each save: a small synced write in a cluster of one domain.

The benchmark's job has no outputs and is not started by `kedge run`. So it does not pay for the lease on outputs, which adds 5 s to a restore after a lost node.

# What the fixes since 0.3.0 cost

Each file in [bugs](bugs/) says what its own fix costs, mostly in time after a fault. This page measures what they cost together when nothing goes wrong, and after one lost node.

Release 0.3.0 (commit 20ecaeb) and commit 18eddeb took turns, three times each, on an otherwise idle VM with 32 AMD EPYC cores. Each ran its own benchmark program:

    sudo kedge bench job kedge --nodes 4 --ranks-per-node 7 --size 312MB --link 39MB/s --drain 15MB/s \
      --data global_ocean.f64be --without-avx512 --checkpoints 1 --lose-node --repeats 1

A cell has the median and the range. [Performance](../docs/performance.md) explains the rows.

| | 0.3.0 | With the fixes |
|---|---|---|
| Runtime lost with barriers every 20 ms, replayed, % | 0.87 (0.77-1.01) | 0.79 (0.79-0.80) |
| With barriers every 1 ms, replayed, % | 1.04 (1.00-1.24) | 0.97 (0.96-1.02) |
| Pause, ms | 173 (172-189) | 178 (177-187) |
| Time to saved, s | 5.3 (4.8-6.3) | 5.0 (4.9-5.2) |
| An agent's memory, in states | 1.08 | 1.08 |
| Agents' processor time, s for a GiB | 2.25 (2.05-2.33) | 2.20 (2.14-2.20) |
| Restore with no node lost, s | 0.96 (0.72-1.01) | 1.06 (0.73-2.46) |
| Restore after a lost node, s | 4.48 (4.44-4.55) | 4.56 (4.47-4.60) |

The ranges overlap in every row, so three trials show no cost. One restore with the fixes took 2.46 s, and its cause was not found.

The benchmark's job has no outputs and is not started by `kedge run`. So it does not pay for the lease on outputs, which adds 5 s to a restore after a lost node.

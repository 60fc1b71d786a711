# Side measurements

[Performance](../docs/reference/performance.md) sums these up, and gives their machine and commands. Bold figures miss their target.

## Full nodes and a free core

The full nodes ran on a busy host. The shared disk at times falls from 2.5 to 0.5 GB/s, and a save waits for both copies. With `--data noise`, which does not compress, they lose **1.2 to 1.4%** at 1 ms, and a save takes **9.7 to 15 s**.

The free core itself is not counted, and is 0.78% of 128. With it, pause and slowdown together take **0.62 and 0.74 s** by wall time, where the target is 0.6 s. Drift spoiled the third figure. On full nodes the pause takes 0.16 to 0.18 s, and the slowdown 1.2 to 2.2 s. Copying the bytes with no checks or compression loses 0.33%.

With `--memory-bound` and 4 diskless nodes of 8 ranks of 128 MB, a checkpoint costs **0.38 to 0.45 s** by wall time, and a restore takes 0.2 s.

## Diskless nodes

Agents with 2 GiB of state that compresses to half peaked at 2.53 states, through 30 intervals with a slow drain and no skip. With noise they peaked at 5.01.

In one run, a node of 40 GB and 128 sleeping ranks paused for 0.7 s. Its saves took 8.1, 3.4 and 22 s, the last because its partner lacked memory. It restored in 1.6 s from memory, 4.9 s from the partner and 7.1 s from the store.

## The store

These are shares of a throttled store's rate, at 50 ms an operation, on an overloaded machine. The target is 90%. S3 is the test store under `kedge bench store --latency 50ms`, and the directory is the FUSE mount of `test/measure/slow-directory.sh`.

| Store | Nodes | MB/s | Drain, % | Cold restore, % |
|---|---|---|---|---|
| S3 | 2 of 512 MiB | 40 | **86**-96 | 99 |
| S3 | 128 of 2 MiB | 12 | 95-96 | 99 |
| Directory | 2 of 512 MiB | 40 | 91-92 | 97-98 |
| Directory | 2 of 512 MiB | 300 | **61-64** | 90-91 |
| Directory | 2 of 4.3 GiB; one run, on a quiet machine | 300 | 92 | 95 |
| Directory | 128 of 2 MiB | 12 | **88-89** | 98 |

## Beside SCR, with release 0.3.0

SCR pauses while its link carries the state. **In memory and on unlimited links the two were level**, at 0.75 to 0.97%. On the 32-core VM, Kedge now loses 0.40 to 0.46% in that job, but SCR has not been timed there.

## Outputs

Unless the file system can clone, the two copies that a restore makes of an output take about 3 s for each GiB. Each output also costs about 10 syncs at each launch.

## The other libraries

These were last measured with release 0.3.0, on VMs with 8 AMD EPYC Zen 5 cores. SCR 3.1.0 keeps a partner's copy and flushes to the store, as Kedge does. Ranges are over two to nine trials.

    sudo kedge bench job kedge scr:/opt/scr --nodes 3 --ranks-per-node 2 --size 312MB --link 39MB/s --drain 4MB/s \
      --data global_ocean.f64be --without-avx512 --checkpoints 1 --lose-node

| | Lost at 1 ms, % | Pause, s | Restore after a lost node, s |
|---|---|---|---|
| Kedge, with a disk | 0.60-0.98 | 0.04-0.14 | 4.3-4.4 |
| SCR, with a disk | 5.3-6.6 | 11-12 | 33 |
| VeloC 1.8, in memory, with no store | 4.5-4.8 | 2.1 | 12 |
| FTI 1.6, likewise | 8.1 | 24 | 16 |

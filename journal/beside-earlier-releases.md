# Figures beside earlier releases

[Performance](../docs/reference/performance.md) gives only the latest figure of each kind, and explains the rows. These are the full comparisons with 0.4.0, taken after the one-pass burst and the free core.
Where a table does not name 0.4.0, "Kedge" is release 0.3.0. Bold figures miss their target.

## The latest trials: a513ca81 beside 0.4.0

The builds took turns, 0.4.0 first, each with its own `kedge bench`. A cell lists every trial in order. The first two jobs shared one new VM of 32 AMD EPYC cores, and the last two another.
About 96 and 50 GiB of their memory were written once beforehand, so that the host would have backed it. Earlier trials may not have had that help, so compare builds only within a table.

    sudo kedge bench job kedge --data global_ocean.f64be --without-avx512 --checkpoints 1 ...

Runtime lost is the replay of the library's own gaps. The replay that adds kernel threads is given too, but a busy host can make it negative.
*Host wait* is how long the VM's processors waited for the host's in all, over a turn of two jobs.

### In memory, on unlimited links

`--nodes 3 --ranks-per-node 2 --size 312MB --drain 4MB/s --diskless --warm-up 1 --window 2s --lose-node`

| | Kedge | Release 0.4.0 |
|---|---|---|
| Runtime lost at 1 ms, % | 0.45, 0.46, 0.40 | 0.44, 0.47, 0.34 |
| The same with kernel threads | 0.61, 0.48, 0.41 | 0.44, 0.47, 0.33 |
| A checkpoint by wall time, ms | 648, 513, 510 | 654, 568, 537 |
| Time to saved, s | 0.80, 0.53, 0.54 | 0.68, 0.56, 0.55 |
| Memory, in states | 3.7, 3.7, 3.7 | 5.7, 6.0, 5.7 |
| Restore, s | 0.20, 0.18, 0.17 | 0.16, 0.14, 0.16 |
| After a lost node, s | 0.48, 0.37, 0.39 | 0.27, 0.28, 0.30 |

**SCR was not measured**, since that VM had no way to get its source. Kedge loses no less than 0.4.0, so nothing shows that the goal of half of SCR's loss is met.
The 0.75 to 0.91% of SCR below are from other machines, and cannot be set against these. Both restores were slower than 0.4.0's in every trial, and we have not looked for the cause.

### With a free core

`--nodes 2 --ranks-per-node 14 --spare-cores 1 --size 480MB --link 357MB/s --drain 15MB/s --diskless --warm-up 1 --window 2s`

| | Kedge | Release 0.4.0 | Target |
|---|---|---|---|
| Time to saved, s | **3.63, 3.32, 2.94** | 10.0, 6.90, 6.04 | 2.4 |
| Pause and slowdown by wall time, s | -0.75, **0.74, 0.62** | 0.78, 0.06, 0.45 | 0.6 |
| The same with the slowdown replayed | 0.76, 0.69, 0.65 | 0.25, 0.26, 0.25 | |
| The first checkpoint's, by wall time | 1.49, 1.22, 1.21 | 0.88, 0.41, 0.40 | |
| Runtime lost at 1 ms, % | 0.22, 0.18, 0.18 | 0.05, 0.06, 0.06 | |
| The same with kernel threads | 0.31, 0.18, 0.32 | -0.62, 0.06, 0.00 | |
| Agents' processor time, s for a GiB | 1.18, 1.13, 1.01 | 3.37, 1.28, 1.17 | |
| Restore, s | 0.53, 0.47, 0.46 | 0.58, 0.59, 0.65 | |
| Host wait, s | 26, 1.3, 0.1 | 55, 5.7, 1.0 | |

The pause alone takes 0.25 s, so the wall times of -0.75 and 0.06 s are drift. A save takes half as long as in 0.4.0, and the ranks' cores pay three to four times as much for it.

### On full nodes

`--nodes 4 --ranks-per-node 7 --size 312MB --link 39MB/s --drain 15MB/s --window 3s`

| Ocean data | Kedge | Release 0.4.0 | Target |
|---|---|---|---|
| Runtime lost at 20 ms, % | **0.85, 0.82, 0.75** | 1.52, 1.14, 0.83 | 0.4 |
| At 1 ms | **1.05, 0.99, 0.90** | 1.86, 1.44, 1.00 | 0.5 |
| The same with kernel threads | 1.04, 0.95, 0.86 | -3.43, 0.68, 0.82 | |
| Time to saved, s | **9.1, 10.5**, 4.6 | 5.1, 5.4, 4.9 | 5 |
| Agents' processor time, s for a GiB | **1.96, 1.89, 1.74** | 2.19, 2.22, 2.25 | 1.0 |
| Restore, s | **0.37, 0.36**, 0.33 | 0.77, 0.98, 1.05 | 0.35 |
| Host wait, s | 44, 38, 11 | 166, 66, 21 | |

| `--data noise` | Kedge | Release 0.4.0 |
|---|---|---|
| Runtime lost at 20 ms, % | 1.17, 0.96, 1.03 | 2.92, 2.48, 1.84 |
| At 1 ms | 1.43, 1.20, 1.33 | 3.46, 3.06, 2.37 |
| The same with kernel threads | 1.36, 1.08, 1.32 | 1.78, 2.98, 2.39 |
| The drain alone at 1 ms, % | 0.17, 0.28, 0.30 | 1.44, 2.01, 1.57 |
| Slowdown, replayed at 1 ms, in ms | 2,207, 1,828, 2,198 | 5,040, 2,401, 1,344 |
| Time to saved, s. The link needs 8. | 9.8, 9.7, 15.1 | 26.7, 16.8, 9.3 |
| Agents' processor time, s for a GiB | 2.25, 2.29, 2.13 | 3.08, 3.41, 2.14 |
| Restore, s | 0.25, 0.24, 0.28 | 1.38, 0.24, 0.31 |

This host was busy, and more so in each of 0.4.0's turns, which flatters Kedge. The third pair is the fairest. In it, the gain on noise is all the drain's, and the save itself costs more than in 0.4.0.
Two of three ocean saves still took about twice as long as 0.4.0's. [The shared disk](free-core.md#two-copies-on-one-disk) may explain that, but it was not watched.

The sections below are from earlier builds.

## One machine, at full size

The machine is a VM with 32 AMD EPYC cores (Zen 3, with no AVX-512) and Linux 6.18. It holds 4 nodes of 7 ranks, which share one disk.
Links carry 39 MB/s for each rank, so a node's state needs 8 s uncompressed. The data is a restart file of MITgcm's `global_ocean.90x40x15`
(MIT licence, by the MITgcm Developers and Contributors), which packs 1.97 times.

    sudo kedge bench job kedge kedge:/opt/kedge-0.4.0 floor --nodes 4 --ranks-per-node 7 --size 312MB \
      --link 39MB/s --drain 15MB/s --data global_ocean.f64be --without-avx512 --checkpoints 1 --window 3s --repeats 3

The two builds took turns, each with its own `kedge bench`. A cell is the median of three trials, with their range where it matters. The floor had one trial, in an earlier run.

| Replayed | Kedge | Release 0.4.0 | Floor | Target |
|---|---|---|---|---|
| Runtime lost with barriers every 20 ms, % | **0.68** (0.67-0.73) | 0.76 (0.74-0.81) | 0.33 | 0.4 |
| With barriers every 1 ms, % | **0.83** (0.81-0.88) | 0.94 (0.89-1.02) | 0.33 | 0.5 |
| Idle and drain together at 1 ms, % | 0.38 (0.38-0.41) | 0.44 (0.44-0.54) | 0.06 | |
| Slowdown at 1 ms, in ms | **1,290** (1,185-1,335) | 1,262 (1,223-1,443) | 631 | 800 |
| The same for the first checkpoint, which goes to the store | 1,013 (977-1,058) | 1,175 (1,114-1,343) | 661 | |

| Measured | Kedge | Release 0.4.0 | Floor | Target |
|---|---|---|---|---|
| Pause, ms | 164 (149-169) | 174 (170-183) | 168 | |
| Slowdown at 1 ms by wall time, in ms | 1,380 (1,315-1,488) | 1,342 (1,296-1,504) | 659 | |
| Time to saved, s | **14.3** (5.9-14.3) | 4.9 (4.8-8.1) | 8.8 | 5 |
| An agent's memory, in states | 1.09 | 1.08 | | 1.25 |
| Agents' processor time, s for a GiB | **1.78** (1.70-1.83) | 2.15 (2.05-2.19) | | 1.0 |
| Share of the store's rate that the drain uses, % | 100 | 100 | | 90 |

A save waits for both of its copies to reach a disk, where 0.4.0 waited for one. That is probably why it takes so much longer on this shared disk.

A restore with no node lost took 0.4.0 from 0.69 to 1.06 s, and the target is 0.35 s. [Its main cause](../journal/restore.md#the-window-again) is fixed, but it has not been timed since at this size.
After a lost node, release 0.3.0 took 4.4 s, of which the new node's link was busy for 4.24 s.

### One free core

Here two nodes of 14 ranks each leave one core to the agent, on links of 5 GB/s. Ranges are over three trials. Release 0.4.0 took turns with those, but two of its trials were stopped after 90 s.

    sudo kedge bench job kedge --nodes 2 --ranks-per-node 14 --spare-cores 1 --link 357MB/s --drain 15MB/s \
      --data global_ocean.f64be --without-avx512 --window 2s --checkpoints 1 --size 480MB --diskless --warm-up 1

| | Kedge | Release 0.4.0 | Target |
|---|---|---|---|
| Time to saved, s | **3.4-3.6** | 6.8 | 2.4 |
| Pause and slowdown by wall time, s | **0.63-0.87** | 0.43 | 0.6 |
| The same for the first checkpoint | 1.2-1.4 | 0.37 | |
| Lost on the ranks' cores, replayed at 1 ms, % | 0.18-0.22 | 0.06 | |
| Agents' processor time, s for a GiB | 1.06-1.26 | 1.68 | |

With `--size 800MB` and one shared disk, a node has 11 GB. In a single trial the ranks' cores lost 0.15%, where the target is 0.2%.
The save took 13.2 s, which is **1.5** times what the disk needs at the 2.65 GB/s that it gave `dd`. The target is 1.2 times.
None of these figures counts the free core itself, which is 0.78% of 128.

### Other set-ups

These are replayed too, on the same machine, with the flags shown. A range is over two or three trials, and a single figure is one trial.
*Long slices* is Kedge as it runs before Linux 6.12, where a thread cannot ask for short time slices. It needs a build with `GOFLAGS=-tags=lab`.

| | Lost at 20 ms, % | At 1 ms | Slowdown at 1 ms, in ms | To saved, s | Memory, in states |
|---|---|---|---|---|---|
| `--nodes 14 --ranks-per-node 2 --diskless --drain 4MB/s` | **0.62-0.68** | **0.73-0.80** | **980-1,209** | 4.9 | **4.7-4.9** |
| The same with long slices | **0.88** | **1.09** | **1,244** | 5.0 | **4.7** |
| The same with release 0.2.0 | 2.6-3.0 | 5.8-7.7 | 2,429-2,924 | 8.8 | 9.6 |
| `--data noise` | **1.43-1.95** | **1.90-2.45** | **2,035-2,647** | 8.9-**18.5** | 1.08-**2.08** |

- On those 14 nodes, a drain of 15 MB/s each takes **0.9%** at 1 ms. The target is 0.1%.
- With `--receive-on-ranks`, the kernel receives packets on the ranks' own cores. By wall time, the slowdown was then 1,613 and **3,161** ms, and the floor's was 1,610 and 1,651.
- The diskless figures for memory on this page are from release 0.4.0 or earlier. [Nodes with no disk](../docs/reference/performance.md#diskless-nodes) has the current ones.

### Measured: a memory-bound job

Here each step rewrites state, so contention for memory counts. There are 4 diskless nodes of 8 ranks, on unshaped links. Ranges are over three trials.

    kedge bench job kedge kedge:/opt/kedge-0.4.0 --memory-bound --step 20ms --nodes 4 --ranks-per-node 8 --size 128MB \
      --diskless --drain 10MB/s --data global_ocean.f64be --without-avx512 --warm-up 3 --checkpoints 4 --window 1s --repeats 3

| | Kedge | Release 0.4.0 |
|---|---|---|
| Pause, ms | 73-82 | 79-82 |
| Slowdown, ms | 268-331 | 364-406 |
| The same for the first checkpoint. Kedge's also takes the pages for later copies. | 389-464 | 369-453 |
| An average checkpoint with its pause, ms. The target is half of the release's. | **377-445** | 448-499 |
| Memory, in states | 3.8 | 6.6-6.7 |
| Restore with no node lost, s | 0.17-0.20 | 0.14-0.26 |

With a spare core in each node and 64 MB a rank, the pause is 35 ms for a copy, 0.8 ms for cow and 0.2 ms for deferred, as in release 0.2.0.

## Beside SCR, VeloC and FTI

These runs have 3 nodes of 2 ranks, on VMs with 8 AMD EPYC (Zen 5) cores and Linux 7.3. Each library took turns with Kedge on the same VM.

    sudo kedge bench job kedge scr:/opt/scr --nodes 3 --ranks-per-node 2 --size 312MB --link 39MB/s --drain 4MB/s \
      --data global_ocean.f64be --without-avx512 --checkpoints 1 --lose-node --repeats 3 [--diskless]

SCR 3.1.0 keeps a partner's copy and flushes to the store, as Kedge does. With a disk both sync, and without one SCR has a tmpfs on huge pages.
Only Kedge encrypts, and only Kedge and FTI verify. Runtime lost is replayed at 1 ms, and the other figures are measured. A cell has the range of all trials.
Those in memory had a `--warm-up` of 0 to 2.

| Trials | | Runtime lost, % | Pause, s | Memory, in states | Restore, s | After a lost node, s |
|---|---|---|---|---|---|---|
| Nine, with a disk | Kedge | 0.60-0.98 | 0.04-0.14 | 1.2 | 0.12-0.26 | 4.3-4.4 |
| | SCR | 5.3-6.6 | 11-12 | Page cache | 0.17-0.33 | 33 |
| Eight, in memory | Kedge | 0.33-0.78 | 0.03-0.06 | 4.7 | 0.08-0.18 | 4.3-4.4 |
| Four | SCR | 5.4-7.1 | 11 | 6.2 | 0.18-0.26 | 49 |
| Two | SCR with XOR | 4.6-4.7 | 9.6 | 3.1 | 0.11-0.12 | 24 |
| Two | FTI 1.6, with no store | 8.1, from its pause alone | 24 | 2.0 | 1.5 | 16 |
| Two | VeloC 1.8, with no store | 4.5-4.8 | 2.1 | 3.0 | 0.09-0.10 | 12 |
| Three, in memory, with no `--link` | Kedge | **0.77-0.97** | 0.09-0.12 | 6.5-6.8 | 0.19-0.24 | 0.34-0.40 |
| | SCR | 0.75-0.91 | 1.1-1.2 | 6.2 | 0.24-0.28 | 5.7-7.4 |

SCR pauses while its link carries the state, so Kedge's lead depends on the link. **On unlimited links the two are level**, where the target is half.
On limited links, a third or more of SCR's loss is its flush to the store.

## The store

These are measured shares of a throttled store's rate, at 50 ms an operation. The target is 90%. A cell has the range of three runs, taken in turn on the 32-core VM, which other work kept overloaded.
S3 is the test store, and the directory is a FUSE mount.

    kedge bench store --latency 50ms --nodes 2 --size 128MiB --rate 40MB/s --drains 1
    sudo MB_PER_S=40 FLAGS='--nodes 2 --size 128MiB --drains 1' go run ./test/run -v test/measure/slow-directory.sh

| Store | Nodes | MB/s | Drain, % | In 0.4.0 | Cold restore, % | In 0.4.0 |
|---|---|---|---|---|---|---|
| S3 | 2 of 512 MiB | 40 | **86**-96 | | 99 | |
| | 4 of 128 MiB, diskless | 25 | 94 | | 99 | |
| | 128 of 2 MiB | 12 | 95-96 | | 99 | |
| Directory | 2 of 512 MiB | 40 | 91-92 | 86-87 | 97-98 | 96-98 |
| | 2 of 512 MiB | 300 | **58-62** | 38-42 | **70-83** | 39-43 |
| | 128 of 2 MiB | 12 | **88-89** | 67 | 98 | 98 |

A drain spends about 1.2 s on round trips to S3, and 2.4 s to a directory, whatever its size. With no latency, single runs at up to 100 MB/s all reached 96%.
A drain to S3 takes the agents 1.4 s of processor time for a GiB, and one to a directory 0.4 to 0.8 s.

On two full nodes of 7 ranks, draining 15 MB/s each costs the job **1.1 to 1.5%** through S3, and 0.1 to **0.3%** to a directory, where the floor takes 0.03%. Those are replayed at 1 ms, on a quiet machine.

## Parts

| | | Method |
|---|---|---|
| Compressing the ocean's file on one Zen 3 core | 5.1 GB/s, and 7.9 to decompress | `KEDGE_BENCH_DATA=DIR go test ./internal/format/codec -run - -bench Codec` |
| Hashing, compressing and checking it, on 32 such cores at once | 1.3 to 1.4 GB/s each; 0.7 to 1.1 with the passes of release 0.4.0 | `KEDGE_BENCH_DATA=DIR go test ./internal/format/bundle -run - -bench Burst -cpu 32` |
| A Fortran save of 192 MiB a rank, with 4 ranks on 4 cores | 29 ms in 3 fields, or 2 ms with `cow`; 32 to 40 ms in 3,000 | [`BenchmarkFortranPause`](../test/bindings/pause_test.go) |
| Loading 400 MB by value on another number of ranks | 0.5 s in 3 fields, and 3.5 s in 3,000 | `go test ./test/reshard -run - -bench Fields` |
| An idle agent among 1,000 real ones | 0.03% of a core, and the leader 5% | `kedge bench scale --nodes 1000 --drains 0` |
| Saving again after most voters freeze | 3.6 to 4.6 s | 16 runs of 8 local nodes and 4 spares under `kedge run`, with 3 of 5 voters stopped |

## Many machines

These runs used virtual machines with 8 AMD EPYC (Zen 5) cores and Linux 7.3, or in a few cases 6.18.
Their network is a tunnel that runs on the same cores as the job, and its speed differs several times between machines.

### Replayed: 4 to 96 machines

![Runtime lost against the number of machines](scale.svg)

Each machine has 7 ranks of 312 MB, and drains at 15 MB/s. The target is under 1%, with a growth of at most 1.25 times from 4 machines to 96. **Kedge misses it: the cost grows 2.4 to 3 times.**

    kedge bench job kedge kedge:/opt/kedge-0.2.0 floor --hosts … --host … --store-hosts … --nodes 1 --ranks-per-node 7 --size 312MB --drain 15MB/s \
      --data global_ocean.f64be --without-avx512 --checkpoints 1 --network-process TUNNEL --shortest-gap 50us --records records

The machines share no file system, so the store is `kedge store serve`, on 1, 8 and 32 machines. These figures are from before it spoke S3. That stand-in woke each agent at moments of its own, which is costly.
The first row instead drains as it would to a mounted store, but to a directory on each machine. That needs release 0.4.0, whose manual says how.
That row is the mean of two trials, and the others are single ones. The last two rows are from an earlier build. A cell has the figure for a barrier every 20 ms, and then that for a barrier every millisecond.

| Runtime lost, % | 4 machines | 24 machines | 96 machines |
|---|---|---|---|
| Kedge, draining to a directory | 0.80; **1.1** | **1.2**; **2.0** | **2.0**; **3.3** |
| The floor, which copies and sends uncompressed bytes | 0.79; 1.1 | 1.2; 1.7 | 2.0; 3.6 |
| Kedge, draining to the stand-in | **4.9**; **8.6** | **7.5**; **17** | **12**; **32** |
| Release 0.2.0, draining to the stand-in | 5.2; 13 | 7.3; 24 | 12; 40 |

An agent does no more work in a larger job. The cost grows because each step waits for the machine that was held up longest, and because a save lasts until the slowest link is done.
The table leaves out the tunnel's own process, which took about 0.2, 0.8 and 1.9 s more from each save.

A save was measured at 6 to 10 s, where the floor took 13 to 16 s. A restore with no node lost took 0.3 to 0.9 s.

### Measured: a lost node of 2.2 GB

With `--lose-node` on two pairs of machines, the job could step again 4.0 to 5.1 s after the spare's agent started. That was 1.03 times (0.65 to **1.16**, in four runs) as long as
[plain TCP](../scripts/transfer.py) took for about as many bytes on the same link. The target is 1.1 times.

### Measured: 1,000 nodes of 200 MB

This is one run of 14 minutes, on an earlier build whose overlapping saves shared the links. It was driven by [scripts/host.sh](../scripts/host.sh). Eight nodes shared each machine, so every rank had a core. The ranks met at a barrier every 100 ms
and called for a checkpoint every 50 s. The store took 832 MB/s. The history checker found no broken promise in 18 saved checkpoints and 4,000 restored shards.

| | Result |
|---|---|
| A pause, until the rank has rewritten all of its state | The 99th percentile of 24,000 was 0.58 s, and the longest was 0.75 s. |
| Time to saved | Most saves took 17 to 23 s, also with one agent at a tenth of its speed, or with three hung disks. Three took 31 to 41 s, at least one of them because of an overloaded host. |
| Calls every 10 s, during unfinished saves | Half were skipped, and the others were saved in 47 to 80 s. |
| A rack of 32 nodes is destroyed during a save | Every rank had its state 15.9 s after the relaunch, with no reads from the store. Plain TCP on the same links took 19.9 s before, and 14.4 s afterwards. The next save took 21.6 s. |
| The power to all nodes is cut during a save | Every rank had the last saved checkpoint 4.2 s after the relaunch, from disks that the hosts probably had in their caches. Three nodes in eight lost their unsynced writes, and the others were only killed. |
| A drain | Both whole drains used 95 to 96% of the store's rate. |
| The first save of new agents | **62 of 1,000** pushes were judged slow, and so hedged. The target is none. |

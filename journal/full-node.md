# One node of 40 GB and 128 ranks

**Problem.** No node had been run at the size that Kedge is for: 19,000 chunks and 128 ranks. Anything quadratic in those would have gone unseen.

## How
`kedge bench job` needs a core for each rank, and equal nodes. So `test/measure/full-node.sh` has ranks that sleep, and a partner with one rank.
The states that it saves overlap, which lets 128 GiB hold both nodes. That may flatter the pause. Restores go to each rank's own memory, and every word is checked.

    MB=40000 go run ./test/run -v test/measure/full-node.sh

These are single runs on a quiet 32-core AMD EPYC VM, with no disks, `--keep 1`, state that packs to half, loopback, and a directory for the store.
A cell has the seconds since the call, and then the agent's processor seconds.

| 128 ranks | 2.5 GB | 10 GB | 40 GB | 0.4.0, 2.5 GB | 0.4.0, 10 GB |
|---|---|---|---|---|---|
| Start | 0.25; 2.6 | 0.66; 14 | 2.1; 55 | 1.4; 24 | 2.8; 43 |
| First pause | 0.10 | 0.21 | 0.72 | 0.10 | 0.20 |
| Later pauses | 0.07 | 0.19 | 0.69-0.70 | 0.07-0.09 | 0.18-0.21 |
| First saved | 0.41; 5.4 | 1.3; 21 | **8.1**; 83 | 0.63; 5.7 | 2.0; 16 |
| First durable | 1.2; 6.5 | 3.4; 24 | **20; 167** | 1.1; 6.9 | 4.4; 20 |
| Second saved | 0.32; 3.9 | 0.97; 14 | 3.4; 52 | 0.36; 5.6 | 1.2; 21 |
| Third saved | 0.27; 4.1 | 0.90; 15 | **22**; 63 | 0.38; 3.8 | 1.6; 16 |
| Restore from memory | 0.16; 2.0 | 0.42; 6.5 | 1.6; 29 | 0.68; 13 | 0.50; 9.1 |
| From the partner | 0.54; 3.3 | 1.2; 16 | 4.9; 81 | 0.57; 4.4 | 1.7; 24 |
| From the store | 0.62; 2.8 | 2.0; 13 | 7.1; 69 | 0.91; 2.5 | 2.4; 15 |
| Close, at most | 0.02 | 0.04 | 0.03 | 0.06 | 0.17 |
| Heap while saving, MiB | 71 | 94 | 119 | 53 | 53 |
| Heap in a restore from the store | 71 | 121 | 141 | 170 | 162 |
| Peak, in states | 2.77 | 2.59 | 1.54 | 3.67 | 3.56 |

Release 0.4.0 refuses 40 GB on that machine, and asks for 225 GiB. At 40 GB the agent had up to 2,239 mappings and 205 descriptors, counted just after each run.

The bold figures grow faster than the state. One machine was short of memory for two such nodes:

- The partner keeps room to restore the largest copy that it holds, so the third save waited for the second's drain. A cgroup of the same 3.35 states gave that wait at 2.5 GB, with the partner's refusals in the log.
- No pages were stocked for the first copies, which had to fault theirs in. Moving 20 GB that way took 80 processor seconds, about three times what the buffers' pages cost.
  Perhaps several threads clear the same huge page. That was not profiled or fixed. It comes once in an agent's life.

## What reading and profiles found
No phase was ruled by anything quadratic, even with 512 ranks. At 10 GB, 54% of the agents' samples were the kernel clearing new pages. The fixes were not timed one by one.

| Found | Size | Now |
|---|---|---|
| Each offer sorted all ranks' buffers. | 1.7% of the samples with 512 ranks | It sorts the rank's own. |
| Each stocked segment was queued alone, with a search and a sort. | 1,800 at 40 GB, under the pool's lock | They are one entry. |
| A borrowed copy with no room went through its chunks at each wake. | 19,000, under the board's lock | It keeps a sum. |
| Segments stopped growing at 32 MiB, and take two mappings each. | Linux's limit came at 1 TB of copies. | They grow with a state of over 32 GiB. |
| Each run of chunks from the store made its own buffers. | 2.4 GB of garbage at 10 GB | They share an `idle.List`. |
| A `sync.Pool` kept a block of the store's for each core. | Up to 256 MiB on 128 cores | So do those. |

A loan's pieces are taken from the front, in constant time. S3's parts grow with the file, so there are never over 10,000.
One shard of 4.5 GB came back whole from memory, the partner and S3, so its offsets pass 32 bits. So did 7 GB with huge pages turned off.

Loans between equal nodes of 128 ranks were run only up to 2.5 GB, nodes with disks up to 1.5 GB, and S3 up to 4.5 GB.

## Several threads cleared the same page
A copy's chunks lie end to end, so two or three workers reach each new huge page together. Linux clears a page for each, and keeps one. Now a worker first writes one byte to each of its pages, under a lock for that page.
A segment for each worker was not built, since their ends would raise the peak. Nor was populating a whole segment, which would leave most workers waiting for one.

These are three runs of each in turn, on a 32-core VM whose load was 60 to 150. The 2.5 GB are `full-node.sh` in a cgroup of 3.35 states, counted with perf's `kmem:mm_page_alloc`.

| | Before | Now |
|---|---|---|
| `BenchmarkFirstCopy`, processor ms a GB | 237, 137, 134 | 66, 90, 95 |
| Its faults for each huge page | 2.30, 2.33, 2.38 | 1.19, 1.19, 1.22 |
| 2.5 GB, huge pages cleared in the move, beside 400 that were stocked | 561, 565, 503 | 241, 296, 224 |
| Those that all agents cleared in the whole script | 6,014, 6,161, 6,040 | 5,325, 5,388, 5,193 |
| 5 GB, the agent's processor seconds from saved to quiet | 2.3, 2.5, 0.6 | 0.3, 2.5, 3.2 |

The last row shows no gain. Samples in the unchanged code that stocks pages ranged from 14 to 978 in those runs, probably because the VM gives free pages back to its host. So pages were counted instead.
The 40 GB were not run again, and nodes with disks and state that does not compress were not measured.

# Timing the commands and bindings

## The question

The benchmarks use a few large arrays. This asks what happens with tens of thousands of tiny regions or files, one huge one, a thousand checkpoints, or arrays with gaps:
does anything grow faster than its input, and is anything slower than in 0.4.0?

Each case had one rank, two local nodes, random bytes and one ext4 disk, on a VM with 32 AMD EPYC cores. Other work held its load between 7 and 83.
So the figures are **processor seconds of the command or rank**, without the agents', unless they say otherwise. Each is one run, and system time varied by three times and more between like runs.
They can show a factor of five, and not one of a half.

## What was fixed

| | 0.4.0 | Before | After |
|---|---|---|---|
| `rehearse`, 5,000 regions of 64 bytes, wall time. One region takes 2.8. | over 60 | over 60 | 2.4 |
| The same with 20,000 | over 60 | over 60 | 3.4 |
| Python's reader, ms of wall time for each of 10,000 regions | 49 | over 59 | 0.28 |
| The same among 60,000 | 96 | 97 | not timed |
| `VELOC_Mem_protect`, 10,000 and 60,000 regions out of order | 0.10, not timed | 0.12, 3.3 | not timed, 0.06 |
| `VELOC_Mem_unprotect` of those | 0.39, not timed | 0.46, 11 | not timed, 0.03 |

- The reader fetched, decoded and verified a whole chunk for each region in it. It now keeps the last 64 chunks of small reads, which are verified bytes of an immutable checkpoint.
  It also searched every name for each region, and parsed every description for each global array. Both are now indexed once. The three were changed together.
  Giving the rehearsal a one-pass digest instead would have left the Go and Python readers as slow.
- Python started a process for each slice, which read the whole index again: see [the reader](python-reader.md#one-process-for-a-loop).
- The VeloC library kept its regions in a sorted array of 216-byte entries, and moved it at each call. It is now a tree.

## What is slower than in 0.4.0

None of these grows faster than its input, and none was fixed here.

| | 0.4.0 | Now | Why |
|---|---|---|---|
| Naming and restoring 100 outputs | 0.03 | 1.4-1.8 | [Each run has its own file](a-file-for-each-run.md), for about 10 syncs, one after another. 1,000 outputs took 14-15 s, and 35-39 s of wall time. |
| Agents' time for each of 200 pinned checkpoints of 64 bytes, each awaited until durable | 0.08 | 0.16 | A profile showed no single cause. The last 50 were no slower than the first. |
| SCR's second checkpoint of 1,000 files, with `SCR_CACHE_BYPASS` unset | 0.06 | 0.75 | [It now goes to the prefix too](scr-two-modes.md). With 0 it takes 0.06. |
| Starting any command | 0.02 | 0.04 | Not looked into. |

## Commands

| | 0.4.0 | Now | Floor: `cp -r` and `sync -f` |
|---|---|---|---|
| `files save`, 3,000 files of 100 bytes | 0.49 | 0.48 | 0.2-0.3 |
| The same, 30,000 | | 2.8 | 1.5 |
| The same, one of 512 MiB | 0.56 | 0.54 | 0.24 |
| `files restore`, 3,000 | 3.1-3.5 | 2.0-3.0 | 0.2-0.3 |
| The same, 30,000 | | 18-24 | 1.5 |
| The same, 512 MiB | 1.1-1.2 | 1.1-1.2 | 0.24 |
| `export`, 10,000 and 60,000 regions | 5.9, 26 | 8.9, 28 | |
| `export`, a file of 512 MiB from a directory | 0.95 | 0.93 | 0.24 |
| `export`, 512 MiB from the test store, which now speaks S3 | 4.9 | 2.4 | |
| `import`, 10,000 and 60,000 regions | 2.4, 16 | 1.9, 15 | |
| `show`, 10,000 and 60,000 regions | 0.25, 0.90 | 0.27, 1.1 | |
| `verify`, the agents' time for 60,000 regions, and for 256 MiB | 0.31, 1.0 | 0.32, 0.96 | |
| `run --watch`, three sets of 1,000 files, and of 128 MiB, with the model's writes | 1.2, 0.95 | 1.3, 1.1 | |
| `run -- true`, wall time | 1.3 | 1.3 | |
| `doctor` | 5.9 | 6.0 | |
| `plan`, by default and with `--interval 30s` | 12, 47 | 11, 31 | |

`init`, `status`, `list`, `events`, `restore-plan`, `keep`, `pin`, `unpin`, `reset`, `recover` and `drain` took 0.12 s or less with a leader or after `kedge run`. `status` and `list` did so with over 300 pins.
With no leader, `status` and `recover` wait 2 s, and after `kedge local down` they, `list` and `verify` wait 9 s, [on purpose](ended-agents.md).

The widest gap to a floor is writing tiny files, at about ten times. A third of that is one sync for each file, which Lustre needs, and another third is making the files.
With 10,000 files to a set, `--watch` took 39 s, where the model alone took 8.

## Bindings

These are milliseconds of processor time. A rank has at most 65,536 regions, so 100,000 are refused in 0.1 s.

| | 0.4.0 | Now |
|---|---|---|
| C, 60,000 regions: protect, first pause, second pause, restore | 67, 203, 75, 479 | 63, 152, 26, 374 |
| The same with 10,000 | 11, 28, 9, 57 | 10, 23, 3, 69 |
| C, 60,000 blocks restored as 30,000 | 482 | 419 |
| C, 20,000 files: second pause, restore | 162, 347 | 243, 344 |
| C, 256 MiB: second pause, restore | 25, 70 | 13, 54 |
| Go, 60,000 regions, wall time: protect, second pause, restore | 258, 75, 409 | 256, 60, 468 |
| VeloC, 256 MiB: second pause, restart | 24, 38 | 17, 105 |
| VeloC, the first and the last 250 of 1,000 checkpoints | 512, 481 | 498, 475 |
| SCR with 0, 256 MiB: write, restart with `SCR_Init` | 221, 340 | 258, 378 |

Fortran and Python now pass state by value, so 0.4.0 cannot run these. The floor is the language's own copy of the same cells. The whole array has 128 MB.

| | Save | Load | Floor |
|---|---|---|---|
| Fortran, dense | 24 | 29 | 42 |
| Every second cell | 21 | 24 | 37 |
| One component of four | 79 | 46 | 23 |
| 40,000 fields | 155 | 236 | 42 |
| Python, dense or transposed | 11 | 15-18 | 20 |
| Every second cell, or reversed | 11-15 | 28 | 15-16 |
| Three axes, rotated | 51 | 178 | 22, into the same order |
| 6,000 and 60,000 small arrays | 43, 388 | 139, 1,648 | |
| A list of a million floats | 404 | 185 | |

## Not covered

Nothing here had more than one rank, or a real S3 server. `rollback`, `halt`, `clean`, `rekey`, `launch`, `ensemble` and `dashboard` were not timed at work.
By their source, `VELOC_Recover_size` and the selective calls still search a list for each region.

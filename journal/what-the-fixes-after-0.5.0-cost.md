# What the fixes after 0.5.0 cost

Each fix's own file says what it costs, mostly by reasoning. This is a measurement of them all together, on the path that every job takes.

Release 0.5.0 and commit 2816d3f8 took turns, three times each, on an idle machine with 32 cores. Shards averaged 64 MiB, and were up to 75% from that. Every restored byte was checked.

    kedge bench job kedge --nodes 4 --ranks-per-node 4 --window 2s --drain 15MB/s --barriers 1ms

| | 0.5.0 | 2816d3f8 |
|---|---|---|
| First pause, ms | 28.1, 30.8, 34.3 | 31.3, 30.1, 28.2 |
| Later pauses, ms | 25.0, 26.4, 31.8 | 24.6, 29.3, 27.6 |
| Until saved, s | 0.42, 0.40, 0.47 | 0.39, 0.48, 0.45 |
| Agents' CPU, s/GiB | 1.92, 1.49, 1.68 | 1.47, 1.62, 1.61 |
| The job's loss for each checkpoint, ms | 241, 203, 226 | 206, 214, 214 |
| Restore, s | 0.10, 0.08, 0.07 | 0.07, 0.07, 0.08 |

The ranges overlap in every row. Windows of 2 s are too short to give the runtime lost, which ranged from -1.0 to 1.7%.

This job has no outputs, pins or watched files, and uses neither SCR nor VeloC. Those are where the fixes add copies and reads, and they have not been timed.

## With read-only buffers

Commit 1d28e53e changes the protection of its buffers in each pause. It was measured in the same way.

| | 0.5.0 | 1d28e53e |
|---|---|---|
| First pause, ms | 25.3, 26.1, 25.4 | 25.9, 24.0, 22.4 |
| Later pauses, ms | 26.4, 24.0, 24.4 | 24.1, 26.8, 21.4 |
| Until saved, s | 0.43, 0.37, 0.34 | 0.37, 0.42, 0.36 |
| Agents' CPU, s/GiB | 2.00, 1.45, 1.45 | 1.43, 1.56, 1.40 |
| The job's loss for each checkpoint, ms | 225, 204, 168 | 200, 200, 169 |
| Restore, s | 0.09, 0.07, 0.07 | 0.07, 0.07, 0.07 |

The ranges overlap again.

## With the fixes of the leads

| | 0.5.0 | 6b111fbc |
|---|---|---|
| First pause, ms | 25.2, 25.6, 25.2 | 27.3, 25.5, 23.5 |
| Later pauses, ms | 25.5, 22.1, 26.4 | 28.8, 30.2, 27.4 |
| Until saved, s | 0.41, 0.44, 0.43 | 0.42, 0.39, 0.49 |
| Agents' CPU, s/GiB | 1.96, 1.52, 1.71 | 1.73, 1.54, 1.61 |
| The job's loss for each checkpoint, ms | 247, 200, 222 | 209, 234, 210 |
| Restore, s | 0.08, 0.08, 0.07 | 0.07, 0.07, 0.08 |

The later pauses are about 3 ms longer, and their ranges do not overlap. The cause was not traced. They lie within what 0.5.0 took in the first table.

## Outputs and SCR

`test/measure/launch-with-outputs.sh` ran five times on each of 0.5.0 and b9e71b30, in turns, on an idle machine. These are the ranges of the resumed launch, in ms, with 0.5.0's first.

| | No outputs | `kedge_output_path` | `--output` |
|---|---|---|---|
| Pause | 0.5-0.6, 0.5-0.7 | 1.4-1.7, 1.5-1.9 | 8.2-9.8, 7.1-9.3 |
| Until saved | 49-60, 50-63 | 73-85, 88-105 | 82-90, 98-117 |
| Restore | 60-82, 57-71 | 730-811, 723-1,009 | 385-518, 644-840 |
| The whole launch | 2,109-2,252, 2,109-2,282 | 3,985-4,082, 4,020-5,776 | 4,094-4,949, 4,769-5,311 |

`test/measure/scr-pause.sh` ran only once on each, on a busy machine. The pause went from 160 to 169 ms for a rank's own file, from 116 to 204 for a shared one, and from 166 to 227 for a dataset that is an output too.

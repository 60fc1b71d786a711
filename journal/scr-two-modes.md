# SCR has two modes, and so has Kedge's library

## The problem

In SCR's source (commit 4fca9d45), `SCR_CACHE_BYPASS` is 1 by default. A restart can then route any readable path, and ranks may share a file. With 0, only the rank's own files route, and a shared file aborts the job.
Kedge's default began as the first, and moved to the second once the program seemed not to need it. A program that routed an optional input then got no path, and ended with a wrong result.
Letting inputs through beside a held checkpoint [gave stale state](bugs/scr-held-restart-lacks-input.md), since the files at their own paths were old by design.

## The choice

With the setting unset, every checkpoint now goes to its own paths and to Kedge, and a restart reads the own paths. That deletes the counts of routed files, the switch after a shared file, and the second offer of a rejected checkpoint.
Making 0 the default would have kept the speed, and broken the programs that SCR's default allows. Making 1 the default would have left Kedge with no copy.

Two things followed that the plan lacked.

- A restart used to read Kedge's verified copy, and an own path was judged only by its size and time. So its bytes are now compared with the copy, and a damaged file is set aside.
- A program with new paths for each checkpoint now fills the prefix, as it does under SCR. So `SCR_PREFIX_SIZE` now applies, though only to the run's own checkpoints.

One guard is lost by default. After a takeover, a file that only the real library's checkpoint had can be routed, as SCR allows. scr-takeover-stale-file now sets 0.

## What it costs

Two ranks on two local nodes each wrote one file of random bytes, on a quiet machine of 32 cores. The prefix, the store and both nodes shared one disk.
The pause runs from `SCR_Start_output` to the end of `SCR_Complete_output`. The releases alternated three times, and each run timed its second to fourth checkpoints. Times are in ms, as median and range.

| File | Mode | Pause | Restart |
|---|---|---|---|
| 1 MiB | 0.4.0, unset | 17 (14-24) | 16 (12-22) |
| | now, unset | 55 (39-94) | 39 (35-45) |
| | now, 0 | 17 (14-24) | 13 (13-17) |
| 128 MiB | 0.4.0, unset | 233 (230-457) | 242 (227-260) |
| | now, unset | 441 (343-771) | 360 (259-372) |
| | now, 0 | 254 (207-341) | 229 (206-319) |

So the default pauses two to three times as long here, and 0 keeps the old speed. The extra is a synced write to the prefix and two updates of `.kedge-placed`.
On a real cluster that write is the whole job's state through the shared file system, which will cost far more than here. That was not measured.

## SCR's own examples

They were relinked unchanged. Except in the last, a rank was killed after the first checkpoint, a node was wiped, and the program was started again.

| Program | Result |
|---|---|
| `test_api`, `test_api_multiple` | They restart and verify their data, with the setting unset, 0 and 1. |
| `test_api --shared-file` | It restarts with the setting unset and 1. With 0 its checkpoints fail, where SCR aborts. |
| `test_api_multiple_file`, `test_ckpt.F`, `test_ckpt.F90` | They restart. |
| `test_api_file` | It saves, but looks for its file at another path than it wrote, outside any restart. By its source, SCR returns that path unchanged too. It begins again, and its checkpoints are refused. |
| `test_ckpt.cpp` | It runs, and has no restart. It asks once whether a checkpoint is due, and none is yet. |

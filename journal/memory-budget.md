# How much memory an agent takes

**Problem.** In a cgroup of 1 GiB, a default agent got two jobs killed that fitted by themselves: one with 600 MiB of state,
and one with 150 MiB that took 500 more later. The cap was half of the machine. The pool checked the free memory only for
buffers that it could do without, and never gave any back. Outside a cgroup it held three times the state.

## Options

| | Why not |
|---|---|
| A fixed cap of 1.25 times the state | The one buffer is free only after two disk writes, so a call soon after a save is skipped ([disk.md](disk.md)). |
| Raise the agent's `oom_score_adj`, so that it dies first | The ranks map its buffers, so its death frees nothing. Not tried. |
| Be told of pressure by the kernel | It differs for cgroup v1, v2 and a bare machine. Not tried. |
| **A target of 1.25 times, growth only to avoid a skip, and a watcher** | Chosen. Only this one was built. |

The pool leaves the tightest limit a margin that depends on what the memory is for: an eighth for speed, 96 MiB or 1.2% for a
snapshot, and at two thirds of that it gives back even the newest checkpoint and skips what is open. An eighth for everything
would have refused every checkpoint of a job that fills nine tenths of its node.

The watcher looks again before the ranks could take half of what is left, at 2 GB/s each: from 5 s down to 10 ms. That rate is an
assumption. Ranks that take the last margin within 10 ms, or while a buffer is being written to the disk, still win.

A streamed replica goes to the disk before the node's own copy. Under a run of checkpoints the own copies could so wait for
ever, each with a buffer. They now stop giving way when the next checkpoint begins. This came from reading; it was not measured alone.

## Measured

`test/node/testdata/model.c 512 5 2000 0` on two local nodes with one rank each, snapshots by copy, one shared disk, a store of
50 MB/s. A 32-core AMD EPYC VM at a load average of 70, so the times are rough. The two commits took turns, twice.

| | 3e4d1b8 | Now |
|---|---|---|
| An agent's peak resident memory, MiB | 1,585-1,590 | 608-621 |
| Page cache of its directory, KiB | 8 | 8 |
| Median pause, ms | 70, 30 | 37, 46 |
| Median time to saved, ms | 1,480, 465 | 670, 634 |
| Restore from own memory, ms | 124-165 | 111-146 |
| Skipped, of 10 | 0 | 0 |

The best time to saved rose from 315 to 492 ms, since a replica is now a copy only once it is synced. `--memory` buys that back.
Memory besides the buffer is 96 to 109 MiB, up from 49 to 54, presumably for the chunks that now pass through scratch.

With each call made as soon as the last is saved (`512 8 0 0`), none of 16 was skipped and the agents peaked at 1,120 MiB.
Two pauses took 247 and 281 ms against a median of 35, one for each rank's new buffer.

## A buffer that shrank under a reader

`Take` resized a buffer and then removed its label. In between, a drain could match the label and read past the new end. The label
now goes first. A race of three readers for 20 s no longer panics; the test holds the resize at that moment instead.

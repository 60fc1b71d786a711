# Why a hand-over stands still

With a link of 2.7 s and a start-up of 20 s, a hand-over may stand still for 23 s. It [took](reading-ahead.md) 23.5 s with 1 ms for each store operation, and 26.6 s with 20 ms. **It still misses the bound.**

## The timeline

This is one run of `test/measure/read-ahead.sh` before the changes, with 16 MiB, 20 ms, and a time added to each line of the store's tally. A wait counts as the operations that would fit in it. One entry in the log costs about 18: a check, the job's mark, the entry and its copy.

| Step | Operations in series |
|---|---|
| The old launcher posts its notice | 12 |
| It finds the leader anew | 9 |
| The log says that the run has ended | 22 |
| The cession loses its number to the end of the drain | 23 |
| The cession is written | 32 |
| The new agents look, and wait out their jitter | 16 |
| One claims, and reads two manifests | 32 |
| The others join, and the launcher confirms the epoch | 25 |
| After the start-up, the log names the new run | 22 |

The last row is why the restore takes 0.44 s: beside donors, only the store confirms a run. Four entries lie in series, so this design's floor is the last save, the start-up and 72 operations: 22.8 s at 1 ms, and 24.1 s at 20 ms. No trimming meets the bound on the slower store.

## What was tried

Each row adds to the one above. The state is 16 MiB, the start-up 1 s, and an operation 20 ms. The five builds ran side by side, three times, on 32 cores with a load of 65. No single gain is larger than the spread between runs.

| Change | Stood still, in seconds | Mean gain |
|---|---|---|
| None | 5.00, 5.45, 5.02 | |
| No entry begins beside a cession | 4.93, 5.06, 4.55 | 0.31 |
| A claim's listings run side by side, and so do eight manifests | 4.65, 5.02, 4.17 | 0.23 |
| About four agents claim at their first sight of a cession | 4.61, 4.49, 4.44 | 0.10 |
| The launcher finds the leader while it posts | 4.45, 4.82, 4.10 | 0.06 |

In turns, the first build took 5.03, 4.95, 4.91 s, and the last 4.13, 4.15, 4.03 s.

The case at the top was run only twice, side by side. At 20 ms it fell from 27.5 and 26.5 s to 26.0 and 26.0. At 1 ms nothing was gained: 23.5 and 23.5 s, against 23.5 and 23.6. A series on a quiet machine overran its time limit, and gave no figures.

One change was taken back. By the code, an agent that loses its leader waits for an election before it reads the store: 1 s on 1,000 nodes, and 7 s on 4,000. None follows a cession, so the commit "let a successor look at the store as soon as its leader goes" skipped the wait. With `--heartbeat 2s` for a large cluster's pace and a start-up of 8 s, one pair of runs took 20.3 s before and 23.0 s after, under a load of over 500. That settles nothing, and the donors wait just as long. It needs a trace on a quiet machine.

The four changes are now in the product, and have passed the hand-over scenarios. A leader also tells its nodes once the store log has its cession, so neither side waits for an election. On the simulated clock, at the pace of 4,000 nodes, a start-up of 60 s then stands still for 61.05 s.

The case at the top ran three times before and after, side by side on a shared machine:

| A store operation | Before | After |
|---|---|---|
| 1 ms | 23.5, 23.5, 23.6 | 23.4, 23.4, 23.7 |
| 20 ms | 27.2, 27.2, 27.3 | 25.6, 25.9, 26.0 |

The restore did not change: under 0.11 s at 1 ms, and 0.45 s at 20 ms.

## Overlapping the last save

This would gain the link's time, and if the model started at the order to stop, it would hide all but the last row too. It was not built, since it is not safe by construction. It needs:

- **A gate before the model's first write.** The allocations share a directory, and the old ranks are still writing. A model's set-up may truncate a file before it first calls Kedge, so the program would have to promise that it does not.
- **Outputs that are set aside at that gate,** and not at the launch, when there is no epoch to stamp them with.
- **Agents in the lobby that hold their ranks' calls,** with no limit running, and report the run only to the next epoch.
- **A way back.** After a refusal, the old launcher may relaunch only once the new ranks are known to have ended. Today a successor that has not got the job has none, so its silence is harmless.

A watched program needs its files in order to start, so it cannot gain. Another way has none of these needs: hand over while the last save has only its own nodes' copies, and make the new node its second domain. But a node's death in those seconds would then cost steps.

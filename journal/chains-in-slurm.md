# A chain of Slurm jobs

A requeued job cannot overlap itself, so a [hand-over](changing-allocation.md) needs a second job. `kedge run --chain` submits it.

## When

The first design submitted it at the start, with `--dependency=after:JOB+MINUTES`. It was dropped before it was built:

- The minutes depend on the drain's time, on pins and on the time limit, which are not known yet, or change.
- By sbatch's manual, `after` is also met once the job is cancelled. A launcher that was killed in its first hour would leave a job that starts ten hours later.

So the successor is submitted when it should become eligible: `--chain-ahead` before the job would have to stop for a drain. That is a tenth of the allocation by default. An idle machine starts it at once, which only makes the allocations a tenth shorter, and raises the loss from 0.17 to 0.20%. It still gets `--dependency=after:JOB`, which replaces a `singleton` in the script.

A successor that has not asked for the job by the stop is cancelled, and the job drains and is requeued as before. To keep it would keep its place in the queue. But then a successor could not tell a predecessor that wants it from one that was cancelled, and the rule below would be gone.

## Only one chain

A successor whose predecessor is no longer running exits as it starts. So one that nobody could cancel costs a few seconds, and never runs the model. If the predecessor ends while the successor waits, that goes on only if Slurm says that it died, and its launcher left no last word. A job that takes itself back cancels its successor.

## The same options

Slurm cannot copy a job. Its `SubmitLine` is joined with spaces, and needs accounting before 25.11. So the successor is the script as Slurm stored it, with the options that `squeue` and the job's variables show. They are read once, and go down the chain in a comment at the script's end. A variable would also have reached any job that the script submits. Options that Slurm does not show there, such as `--signal` and `--mail-type`, must be `#SBATCH` lines.

The script's arguments are the weak point. After `exec`, no process has them. Slurm 22.05 shows them joined with spaces, and its current source sends only the script's path. Kedge passes on what is shown, refuses at once an argument with a space that it can see in its own command, and has the successor check that its store and command are the same. A mismatch costs a drain.

The other choice was a successor that runs only `kedge run`, with its exact arguments. It would have skipped the script's set-up of the new nodes, and whatever follows the job's end.

## Measured

`test/measure/chain.sh` ran five allocations of 4 minutes on 3 nodes, with Halyard's times divided by 180: a drain of 5.7 s, and a set-up of 0.33 s. All twelve chains ran side by side, on 32 cores with a load of 200 to 450. So the fixed delays are longer than on a quiet machine. No step was done twice.

| Seconds lost to four changes | At f7fbbb7c | An earlier build | Steps done |
|---|---|---|---|
| 0.4.0, `--requeue` | 106.1, 94.4, 93.9 | 95.3, 94.6, 89.4 | 14,700 |
| `--chain` | 8.9, 9.2, 9.8 | 9.1, 10.4, 10.3 | 13,450 |
| `--chain`, and no successor gets nodes | 72.9, 76.0, 65.8 | 73.1, 74.7 | 14,770 |
| `--same-nodes` | 21.2, 20.5, 20.0 | 24.5, 23.3 | 16,370 |

A chain loses a tenth of what 0.4.0 does for each step, and its jobs overlapped for 7 s at each change. The same nodes lose 0.21 of it for each change, and 0.19 for each step, since they also pay for ending and starting the agents. Two of the earlier runs gave no figure: their job script recorded no time, probably because the requeue's signal killed its `date`. It now asks the shell.

## A goal that is missed

A hand-over was to stand still for at most 3 s more than the longer of the relaunch and 1.5 times the link's time. With links cut to 100 Mbit/s and 48 MiB a node, which is 4.0 s, it took 9.8 to 11.2 s, where 9 are allowed. With 20 s of set-up it took 26.7 to 28.1 s, and the last of those relaunches took 23.

The fetch does hide behind the start-up. But the last save, 4.7 s here, goes to the old partner before the new launch begins. To overlap them, the new model would have to start while the old allocation can still be refused, and before there is an epoch to stamp its outputs with. That was not tried. At Halyard it is worth about 0.04% of the runtime.

## Projected

`kedge plan --allocation-time 12h --compression 2`, at the best interval. The largest sites add `--nodes 8192 --rack-size 128 --diskless --memory 106GB --keep 1 --network-rate 10GB/s --store-rate 500GB/s --node-failure 1h --agent-core spare`.

| Runtime lost | Relaunch of 60 s | Of 300 s | Overlap in 76 days, with 60 s |
|---|---|---|---|
| Halyard, through the store | 6.96% | 9.00% | |
| Halyard, hand-over | 2.52% | 5.25% | 7,600 node-hours |
| Halyard, same nodes | 2.50% | 5.15% | |
| Largest, through the store | 4.99% | 11.04% | |
| Largest, hand-over | 3.71% | 10.39% | 31,000 node-hours |

The goals were 3% and 5%. The second is met with nothing to spare.

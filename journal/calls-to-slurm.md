# Few calls to Slurm, and patience with it

A site with `rl_enable` gives each user a bucket of calls. With 40 and then 4 a minute, a recovery took 85 to 130 s, because the relaunch queued behind Kedge's own chores.
The aim was 10 calls for a start and 5 for a recovery. No Slurm with that limit could be installed here (conda-forge's newest is 22.05.9), so the calls are counted by `sdiag`, for a user who runs nothing else.

## What a command costs

The first guess was one call for each. On 22.05:

| Command | Calls |
|---|---|
| `squeue --jobs` | 3: the federation, the job, and the partitions, by which it sorts. `--local` makes that 2, and no `--sort` saves more. |
| `scontrol --local show job` | 1 |
| `scontrol show config` | 2 |
| `srun` | 2, and 1 or 2 more if it is ended |
| `scontrol show step`, and `scancel` of a step | 7 together |

## What was changed

Twelve nodes lose a rack of three. The recovery is counted until Slurm gives them up, 12 s after the job has resumed.

| | Start | Recovery |
|---|---|---|
| Before | 34, by the finder's count on ten nodes | 35 |
| All but the last change below | 9 | 11 |
| All | 9 | 4 |

The shares are by arithmetic, from the first table:

- **One question.** Four `squeue`s each read a few fields. One `scontrol show job` has all. Its text holds the user's job name, so the first line is cut at that, and the first of each field wins.
- **The guards are one step,** which saves 14. They were apart so that a dead one could not hold up the others' input. That does happen, but only if a node never connects, so such a step is replaced. Otherwise a new step comes only when half have gone. They ask in turn while the first node is silent, where all eight asked every 10 s.
- **The witness of signals stays** from launch to launch, if it echoes a line. The same echo says at an exit that no preemption has begun, which saves the question there.
- **slurm.conf is read on the node,** for the site's prologs, and the job's script from the spool.
- **A lost node is not asked about.** The controller tells every srun of a node that it removes, and the agents' srun prints that. The question of each minute is the fallback.
- **A knock comes before a new agent.** A refused connection to the old agent's port shows a live node with no agent, and costs no call. srun's word of an ended task was the other choice, but it can be lost in a cut. A node that drops such packets gets a try after six minutes.
- **A step that srun has cancelled is not cancelled again.** srun waits 32 s for a dead node's tasks, so it is always killed, and its step was then looked up and cancelled, to be sure. The step's own "CANCELLED" is that proof. It needs srun's stderr to pass through Kedge, which would reorder a script's two streams, so scripts and `mpirun` still pay.

## Patience

Each command used to have its own rule, and most had none. Now a controller that does not answer is waited for with no limit. It can give the nodes to nobody meanwhile, so an exit would gain nothing, and would lose the requeue. Other errors get `--node-wait`.

A test in which each kind of command fails once found two more cases. If the agents' srun failed, that read as "every agent has exited". If the model's did, and the probe after it worked, that counted as a crash.
Reading found a third: a guard whose one question about the time limit failed skipped the drain.

## `--no-kill`

The controller never sends `kill_on_node_fail` to a client, up to its current source. So it is read from the script, the variable and accounting's `SubmitLine`. Without accounting, an option on the command line cannot be seen, and the log says just that. The `sacct` path was run only against a stand-in.

# Placing hundreds of thousands of ranks

**Problem.** [Kedge gave each launcher a line for each rank](placing-ranks-under-slurm.md), so that a spare could take a dead node's ranks and leave the rest in place. That had never been tried at Halyard's size. With 2,048 nodes of 127 ranks, [no step was made in 400 s](bugs/listed-ranks-stall-controller.md), and Slurm's controller answered nobody for 15 s at each try.

All times here come from a machine that was busy with other work, at a load of 30 to 140 on 32 cores. Slurm is 22.05.8 unless a row says otherwise.

## What is quadratic

This was read in 22.05.8, and in the development branch after 26.11.

- `hostlist_uniq` removes each duplicate by moving the rest of an array, so it takes ranks². srun calls it two or three times, and the controller once, under its lock. The newest controller has `hostlist_deduplicate` instead, which takes ranks × nodes.
- `_task_layout_hostfile` walks all ranks for each node. At 8,192 nodes that is ten billion comparisons, so no spelling of the list could help.
- Only `--distribution=arbitrary` keeps an order. Any other takes the nodes from a bitmap. With `select/cons_tres`, `SLURM_JOB_NODELIST` is in that same order, also where a topology ranks the nodes, and so Kedge can predict it.

| Ranks, with a line each | srun, until its tasks are sent | The controller |
|---|---|---|
| 4,064 | 0.13 s | 0.01 s |
| 16,256 | 0.20 | 0.05 |
| 32,512 | 0.45 | 0.18 |
| 65,024 | 1.29 | 0.61 |
| 260,096 | never | 15 at each try |

`mpirun` has the same disease, more mildly. These are the times until it calls srun for its daemons, in an imitated allocation. Open MPI's `seq` mapper then searches all nodes for each rank once more, which could not be timed without daemons.

| | 2,048 nodes | 8,192 nodes |
|---|---|---|
| Open MPI 4.1.4, with no host file | 0.10 s | 0.40 s |
| a line for each rank | 1.34 | 24.4 |
| `host slots=127` | 0.14 | 0.75 |
| MPICH 4.0.2, with no host file | 0.09 | 0.39 |
| a line for each rank | 0.77 | 10.4 |
| `host:127` | 0.09 | 0.36 |

## The ways to launch

| Way | 2,048 nodes | Ranks that a loss moves | Verdict |
|---|---|---|---|
| Plain srun | 0.17 s | | It uses dead nodes and spares. |
| A line for each rank | never | one node's | Kept up to 32,768 ranks. |
| A part of one step for each ordered run of nodes: `-w n[1-99] : -w spare : -w n[101-2048]` | 0.27 s | one node's | It is quick, but [PMIx fails in `MPI_Init`](placing-ranks-under-slurm.md#a-spare-broke-mpi_init-in-a-step-of-two-parts) when parts are out of order. The model would also become a heterogeneous step at its first fault, which is the worst time to learn that a site's MPI cannot run one. |
| Renumber the tasks in `kedge sigwatch` | | one node's | Not built. The PMI server takes each node's ranks from Slurm's layout, and not from a variable. |
| A line for each node | 0.13 s | all from the gap to the spare | Chosen. |

**The rule.** A spare takes the lost node's slot. Where the launcher sorts its nodes, that is the nearest spare, the nodes in between each move by one slot, and every node with a new slot reads ahead. srun and Open MPI sort above `mpi.MaxListed` ranks. MPICH keeps the order of `host:127` lines, so no rank moves there.

One way for all sizes would have been less code, and would have had every small test run the large job's path. It was turned down because a small watched job may have outputs on its nodes' disks, which cannot follow their ranks, and because Slurm deals an uneven number of ranks otherwise than Kedge did. Both would have broken jobs that run today. The large path is the one that scripts and `--distribution=block:block` already took.

## What moving ranks costs

`test/measure/moved-ranks.sh` has a real Slurm with 12 nodes and a spare. Each has 64 MiB of state that packs to half, and a link that takes 1.3 s over that. The times are the slowest rank's in `kedge_restore`, in three runs. The bytes include the repairs of the lost node's copies, where there was time for them.

| | Nodes with new ranks | MiB received | Restore after 10 s of set-up | With no set-up |
|---|---|---|---|---|
| The ranks are listed | 1 | 103 | 0.32-0.46 s | 1.19-1.28 s |
| In order, with the spare near | 2 | 138-149 | 0.23-0.35 | 1.58-1.73 |
| In order, with the spare far | 11 | 464-483 | 0.33-0.41 | 2.16-2.86 |
| The ranks are listed, diskless | 1 | 102-103 | 0.19-0.40 | |
| The spare far, diskless | 11 | 464-470 | 0.25-0.38 | |

All moves go at once, each from a neighbour, so the time does not grow with their number. It is up to twice one link's time, probably because some node serves two readers. Reading ahead hides it behind any real start. For Halyard that would be 4 to 8 s within 300. Without reading ahead, the last column is what each recovery would pay.

**A wrong guess: that reading ahead already worked for nodes that move.** The supervisor did name them, and the table above was measured with ample memory. With a cap of 100 MiB, the restore took 1.65 to 2.08 s after 10 s of set-up. The order reaches a node while its last ranks are still being ended, so their buffers are taken, and a shard that did not fit was never tried again. At the usual 1.25 states, no moved node would have read anything. Now such a node tries again once those ranks have left, and the same case takes 0.34 s. With 512 MiB a node it takes 0.25 s at the manual's memory for disks, and 0.24 s at that for diskless nodes. Each of those is one run.

**Reading by slot.** A script's srun may have counts that `kedge run` never sees, as a coupled model does, and its nodes would then read the wrong ranks. So if the checkpoint has as many bundles as the launch has slots, the nth slot reads the nth bundle.

**Spreading the spares** saves bytes, and not time. This is a count over 300 random series of four losses, with 20 GB for each of Halyard's nodes and 17 GB for the others.

| Nodes and spares | Spares at the end | Spread evenly, and the nearest taken |
|---|---|---|
| 2,048 and 4 | 1,027 nodes move on average, or 21 TB | 437, or 8.7 TB |
| 2,048 and 9 | 1,032, or 21 TB | 95, or 1.9 TB |
| 8,192 and 16 | 4,060, or 68 TB | 169, or 2.8 TB |

It costs a dozen lines, gives a slow link or a crowded switch fewer chances to hold the restore up, and keeps the spares out of one rack. A lost rack still moves most nodes, since it takes many spares. Each spare follows its stretch of nodes, so that a job with one spare is laid out as before. The middle of the stretch would halve the bytes for that job.

## The result

`thousands-of-nodes-launch.sh` runs the real `kedge run`, leader, srun and controller. The agents are imitated, and no task starts. The time runs from the launch's line in the log until srun has named the last node's tasks.

| Launch, and launch after a loss | 2,048 nodes | 2,048 on Slurm 25.05.8 | 8,192 nodes |
|---|---|---|---|
| Plain srun | 0.27 s | 0.30 s | 2.19 s |
| `kedge run -- srun` | 0.49, 0.58 | 0.58, 0.73 | 3.20, 3.19 |
| A script | 0.63, 0.58 | 0.57, 0.55 | 3.00, 2.95 |
| `--multi-prog` | 0.34, 0.38 | 0.30, 0.32 | 1.94, 1.56 |
| Two programs | 0.59, 0.54 | 0.40, 0.64 | 3.25, 3.21 |
| Two programs in a script | 0.65, 0.59 | 0.52, 0.45 | 3.30, 2.59 |
| A heterogeneous job | 0.48, 0.39 | 0.41, 0.59 | 3.05, 2.83 |
| 30 ranks fewer | 0.54, 0.41 | 0.43, 0.38 | 3.07, 3.46 |
| Nodes of two sizes | 0.64, 0.71 | 0.45, 0.51 | 2.36, 2.66 |
| The controller's time, at worst | 0.07 | 0.05 | 0.60 |

Each column is one run. The last had a load of up to 145, much of it from its own imitated agents, and plain srun took 1.62 s in another run and 0.68 s with no agents. So Kedge added at most 1.3 s there, or 1.9 s against the quicker of those two runs. `--multi-prog` has no `kedge sigwatch`, which suggests that most of the difference is the `scontrol show config` that precedes that.

An earlier version of the script kept one controller for all launches. At 8,192 nodes that one went away during the fourth kind, while it was still trying to end the earlier steps on nodes with no daemon. Its log was not kept, so the cause is not known. Each kind now has a fresh controller.

The large path also ran real MPI jobs. With `MaxListed` set to 1 by hand, the tests of `test/slurm` lost their nodes and ended exactly under srun, two programs, a heterogeneous job, a script, and Open MPI's `mpirun` with one program and with two. Only the expected hosts had to be changed.

Three of them were also run that way on Slurm 25.05.8. Two programs and the heterogeneous job passed. `TestSrunWithNodesInAScript` failed before it reached the model: its script begins with a plain `srun -N 1`, which that release sent to the dead node. The manual warns of that. With `kedge launch` before that srun too, it passed. The test is unchanged, so it may fail on 25.05.

## What it gives up

- A watched job of this size is refused if it has spares and appends to outputs on its nodes' disks. It is also refused if its restart files are there, and its nodes would have different numbers of ranks or CPUs. Slurm would choose which get more, and a rank that misses its file may begin again in silence.
- On nodes of several sizes, Slurm deals the ranks anew after each loss. The restore is exact, but a node reads ahead only most of what it needs.
- There, two steps of a script with different `-c` may be dealt differently, if some node lacks the CPUs for an even share. That matters to `kedge files`, and the manual says so.

## Not tried

No task has been started at these sizes, so nothing here times slurmd, PMIx or `MPI_Init`. Open MPI 5 and a real MPICH job were not run with the new host files. With `select/linear` and ranked nodes, `SLURM_JOB_NODELIST` may not be in the steps' order. MPICH gives srun all hosts in one argument, which Linux limits to 128 KiB, or 8,192 names of 15 letters.

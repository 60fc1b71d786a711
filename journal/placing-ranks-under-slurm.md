# Placing ranks under Slurm and MPI launchers

A spare must take a dead node's ranks and leave the rest in place, or much of the state crosses the network
at each failure. Release 3e4d1b8 did that with one file that had a line for each rank. Six kinds of launch broke it.
Large jobs [no longer get such a list](placing-many-ranks.md), so it is no longer cut into parts either.

| Launch | Cause | Fix |
|---|---|---|
| `mpirun A : B` | Open MPI's `-machinefile` and `-x` belong to one program | each program gets its slice and its own `-x` |
| `srun A : B`, heterogeneous jobs | every part read the same first lines, and parts may not share a node | nodes are divided among the parts; each has a list, and agents have a step in each component |
| `srun -N` | from 23.11, `_validate_arbitrary` refuses it beside a list | `-N` sizes the layout and is then removed; a script's srun goes through `kedge step` |
| over 262,144 ranks | srun folds the file to `n[1,1,1,...]`, and `MAX_RANGES` bounds one bracket | the list is cut between nodes into parts of one step |
| MPICH under Slurm | a proxy takes its ranks by `SLURM_NODEID`, which follows Slurm's order | a prefix in `HYDRA_LAUNCHER_EXTRA_ARGS` renumbers it |
| exit on 25.05 | see below | the wrapper execs the agent |

## Options read and not taken
- `host*192` lines do not help with the limit: `slurm_read_hostfile` expands them before it folds the list.
- A plain `--nodelist` with block distribution has no limit, but Slurm sorts it, so a spare shifts every later rank.
- `--multi-prog` would keep two programs in one step, but drops each program's own options, such as `-c`.
- An arbitrary distribution for MPICH's proxies: MPICH itself passes `-N`, which 23.11 refuses beside it.

## A spare broke MPI_Init in a step of two parts
The first version passed on 25.05.8 and failed on 22.05: with parts on n0,n5,n2 and n3,n4, every relaunch died in
PMIx with "unexpected contrib from n4:3". The plugin takes a node's number from its part's offset, while srun
sorts the joined list. 25.05 has the same two lines, and differs in how a node finds its own name, so its pass was
not trusted. The layout now trades nodes until the parts are in Slurm's order: n0,n3,n2 and n5,n4. That moves one
more node's ranks for each later part, at the same time as the spare's fetch. Both versions pass.

## A spare hung MPI in a step of one part
LAMMPS hung at its start after a spare, on 22.05 with root's daemons and another user. The first guess was the order of the nodes. Plain srun
with no Kedge, four ranks in a job of five nodes, and `SLURM_PMIX_DIRECT_CONN=false`:

| Nodes | Result |
|---|---|
| n0,n1,n2,n3 and n0,n3,n2,n1 | runs |
| n0,n4,n2,n3, and n0,n2,n3,n4 in blocks | hangs |

So the gap matters, and the order does not. The step's debug log showed n3 sending to n1, which was not in the step. `pmixp_dmdx_get` takes
a node's number within the step, and `pmixp_info_job_host` looks it up in the job's list. Only addresses that are fetched on demand go that way.
With direct connections, Open MPI's `pmix_base_async_modex` hung likewise, and both settings did on 25.05.8 too.

The plugin reads the job's list from the step's `SLURM_JOB_NODELIST`, so Kedge sets that to the step's nodes, in Slurm's order. Both versions
then ran, and LAMMPS resumed on the spare, as another user on 22.05 with no PMIx setting. A step of two parts ran with or without it. The first version
listed a script's nodes in rank order, which hung in the same way. Fetching on demand in every Slurm test was dropped: one launch with two ranks on each
node and no gap failed in `MPI_Init`, which was not traced. The two tests that remain have one rank on each node.

## Open MPI 5
5.0.11 joins two `-machinefile` options into one name, which it cannot open. With one file, the second program finds no
nodes. `--default-hostfile` alone placed the ranks rightly, but srun then got no list of nodes, so it would have waited for a dead one.
`ras ^slurm` put ranks on the wrong nodes. What works is the whole list as the machine file, and the later programs' hosts as the default one.

## The wrapper on 25.05
Every job took 3 s longer to end, and its agents' step was then killed. The first guess was that srun no longer passed on the end of
its input, but `cat` saw it at once. `ps` showed the agent and its watcher as zombies under a shell that slept in `wait`,
so dash was not being woken by SIGCHLD. The wrapper now leaves a watcher behind and execs the agent, so nothing waits.

## `--no-retry` under srun
A task that exited with 42 made srun exit with 143, the status of the tasks that it then ended. Accounting may be off, so
the first failure is read from srun's own message, and only when `--no-retry` is given.

## The user's distribution
A list of ranks' hosts needs `--distribution=arbitrary`, which deals ranks to sockets in turn, so `block:block` was lost in silence. Slurm's parser
has no `arbitrary:block`. Working out a `--cpu-bind` mask would mean redoing its affinity plugin. So a job that asks for a distribution within nodes gets
`block:...` on a plain list of nodes, which Slurm sorts. A spare then moves the ranks of every later node, which costs one copy over the network
at a failure, where a wrong binding costs every step. This ran on 22.05 with no task plugin, so the option was seen to arrive, and the binding was not looked at.

## Not run
`--network=no_vni` was checked against the Slingshot plugin's source only, which has it from 23.02.1. A step of
393,216 ranks was only parsed by srun; steps of two parts ran with 8 ranks.

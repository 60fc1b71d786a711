# One benchmark, and a replay that can see 0.1%

**Problem.** There were three benchmarks: an MPI job for the other libraries, a coupled job for many machines, and
`kedge bench` for floors and restores. Each had its own meaning of runtime lost, and together they had 5,141 lines. All ran
on loopback with small shards. They gave 0.6% where a probe with Halyard's bytes and links gave 1.2 to 4.9%. And the target
is now 0.4%, on virtual machines where the job alone is 4 to 20% slow, by an amount that changes every few seconds.

## The design
One C program is the job, with a back end for each system. It only steps, and carries out orders from a page of shared
memory. One Go function gives the orders, so every system goes through the same parts. That is about 2,500 lines.

- **The floor is a system too.** It takes its turn on the same nodes and links, and is judged by the same code.
- **One cycle, not a whole job.** Seven intervals at full size take 35 minutes. A trial times each part once, and adds them up
  for a job that saves every 5 minutes. It takes 50 to 100 s.
- **Nodes are real namespaces.** The old MPI job replaced `gethostname`, `MPI_Comm_split_type` and `pthread_create`. Now `mpirun`
  enters each node by a script in place of ssh, so the other libraries get host names, their own `/dev/shm` and the shaped links. That takes root.
- **Many machines run one program in step.** Those that serve the store simply have no ranks. There is no barrier between machines,
  and nothing but numbers passes between them.

## The replay
A rank spins on the clock, and notes each time that it jumps by a microsecond or more. Ranks also spin at a barrier, so an agent
cannot tell whether there is one. One trial therefore gives wall time at its own period, and a replay at every other.

Three ways to say who took a gap were weighed:

| | Why or why not |
|---|---|
| The rank's `schedstat`, as before | It gives a sum with no name, and a system call at each step. |
| The agent's processor clock, read after each gap | It is for the whole process, so it cannot say on which core the agent ran. |
| The kernel's record of switches on each core, by `perf_event_open` | Chosen. It is exact, and on the same clock. It takes root, which the links need anyway. |

### Checks
On 32 cores of an AMD EPYC (Zen 3) under Linux 6.18, with 312 MB a rank. The replay of all gaps, against wall time from the same trial:

| | Barriers | A save's slowdown, ms: wall time | Replayed |
|---|---|---|---|
| The floor, 4 x 7 | 1 ms | 3,428 | 3,429 |
| 0.2.0, 4 x 7, a disk | 1 ms | 5,111 | 5,118 |
| 0.2.0, 14 x 2, diskless | 1 ms | 3,993 | 3,978 |
| The same | 20 ms | 1,186 | 1,146 |

That shows that the record and the arithmetic are whole. It does not show that one period predicts another; the next table does.

| 0.2.0, 14 x 2, the library's gaps | Ran with 1 ms barriers | Ran with 20 ms |
|---|---|---|
| Replayed at 1 ms: slowdown; runtime lost | 2,400 ms; 8.3% | 2,650 ms; 8.6% |
| Replayed at 20 ms | 974 ms; 3.76% | 1,085 ms; 3.73% |

`floor+planted` spins for 1 ms on one core of each node, once a second, which is 0.1%. Its drain, beside the plain floor's:

| The drain at 1 ms, % | Floor | Planted |
|---|---|---|
| Wall time, two pairs of trials on a busy host | 0.0, 8.7 | -14.5, -19.4 |
| Replayed, the library's gaps | 0.07, 0.14 | 0.28, 0.19 |

On quieter hosts the plain floor read 0.03 to 0.04 in three trials. The planted one was not repeated there.

So wall time was wrong by a hundred times the effect, and the replay of the library's own gaps gave 0.21 and 0.05 for it: good to about 0.1% on such a host. A test also compares the
replay with a simulation that ticks every rank, and plants noise on the beat and off it: 0.1% and 1% for ten ranks.

### What it cannot see
- Interrupts have no name, so they are counted with the hypervisor. The kernel's receiving on the ranks' cores shows only among all gaps.
- When the hypervisor stops a core on which the agent runs, the agent is charged. One floor's slowdown read 1,672 ms on a busy host, and 652 a minute later.
- Caches and memory bandwidth. The memory-bound step has those, and only wall time.

## Wrong turns
- **A fixed tail after "saved".** Release 0.2.0 compresses for the store in the 2 to 6 s after that, at 90% of every core. With a tail of
  2 s, that fell in the drain's window, and the drain seemed to cost 21 to 52%. A save now lasts until the agents have been quiet for a while.
- **The store's use from the agents' own count of bytes written.** It read 230 to 1,569%, since they write to their disks too. It is now the growth of the store.
- **A floor whose cores each sent their own shard.** The largest is 1.75 times the mean, and the floor read 900 to 1,450 ms. An agent can share the
  work out, so the floor does too: 650 to 900.
- **Kernel threads in the headline.** While the job is alone they take 0 to 0.7%, perhaps for the memory and files that the last trial freed.
  That is subtracted as the base, and made the floor's loss negative. They have a row of their own.
- **Waiting at most 32 s for new agents.** Release 0.2.0 once took longer to touch its buffers, and idle agents seemed to cost 29%.

## What it found
The first pass on the new data path showed three things that had got worse: pauses of 38 and 68 ms for cow and deferred, where there had been
under 1; a restore from a node's own copy of 1.2 s, where it had been 0.25; and 82 to 88% of the store's rate. The first was mended. The restore still takes 1 s.
The store reads 87% in some windows of 4 s and 100% in those of 8, so that may be only where the window cuts the drain's writes.

## Not settled
- The other libraries were first timed on a machine whose host took a fifth of its time. There Kedge lost 3.2 to 3.8% and SCR 4.5 to 4.8%, with a disk and shaped links,
  and SCR's pause on unshaped links was two to three times Kedge's whole checkpoint. Quiet machines of 8 cores corrected both: 0.6 to 1.0% against 5.3 to 6.6%, and
  1.8 s for Kedge's checkpoint against 1.3 on unshaped links. The manual has the quiet runs. They have only 6 ranks, and no memory-bound step.
- Both were held to a checkpoint every 5 minutes. At each one's best interval, with a failure every 3 hours, Young's formula gives about 1.6% for Kedge's 1.4 s and 4.6% for SCR's 11.3 s.
  The steady costs come on top: 0.3% for Kedge, and 2.4% for SCR's flush.
- FTI's runs gave no replay, so its figure is its pause alone.
- A restore with no node lost took 0.15 and 0.17 s at 2 ranks a node, against 0.15 for release 0.2.0. A trace showed every buffer unpacked where it lay. With the disk capped at 190 MiB/s, every
  buffer was still pinned, and the restore took 1.28 s in new pages (compress-first.md). The headline's machine has one such disk for four nodes, but no trace was taken there.
- Release 0.1.0 twice did not end the memory-bound trial with 32 ranks within 100 s, though it does with 8. The cause was not found.
- `--without-avx512` reaches Go's runtime, `x/sys/cpu` and glibc, but not the hash, which asks the processor itself. The headline's machine has none.

## What was given up
- `kedge bench stragglers` timed a save and a drain with one slow partner, disk or drainer. `kedge bench scale` still has a slow node, and the fault
  tests have slow and hung disks, but nothing now prints those three ratios.
- `kedge bench job` used to run a whole job under failures, and compare it with `kedge plan`. Nothing now checks the plan's failure model against a run.
- VeloC and FTI have no store here, which favours them. VeloC cannot say that a checkpoint is safe until its flush ends, and FTI would flush in the call.
- SCR's flush is held to the store's rate by a sleep after each write of 32 MiB. A real store would wake it more often.

# Watching a program that writes its own restart files

This is the first design. one-notion-of-a-set.md says what replaced its events, its early saving and its copy ahead.

## The problem
Protecting MITgcm took a hand-written watcher that guessed when files were complete. The obvious rule, "every file is
closed", is wrong for it: `mdsio_write_field.F` opens and closes a pickup for each field, the sea ice is written before the
ocean, and rolling names are overwritten with no truncation. A rank that is killed also has its files closed.

## Who watches
inotify tells only of the local node's writers, so each node has a watcher, and it is the Kedge rank. The decision needs
all nodes, so it is made in `kedge run`. Orders travel on the watchers' standard input and output, which need no port or
credential. The price: srun sends every order to every task, and the list of files is central. That was run on four nodes
only. A preloaded library or a seccomp filter would see each write in step with the program. Neither was built: one misses
static programs, and the other traps every open.

Names may vary only in their last element. A node is not told of a directory that another node has made, so it would miss
its own ranks' files there.

## When a set is complete
A quiet period is a guess. So a set is *proven* when each of its files has a successor, or the program has exited with 0.
That alone is a whole interval late, which triples the work that a failure costs on average. So a set that is written
just like the last proven one is saved at once: the same names and sizes, closed as often on each node, none open or
mapped, and no fewer processes alive. The model is not kept between launches, because a spare changes which node has how
many processes; a launch's first set therefore waits for its second.

The first run under Slurm saved step 10 and never step 20. Six ranks closed one shared file together; we put it down to
the kernel merging equal events, so that the counts of two sets differed. Too low a count in the model would be worse, as
it would let a set through early. Three things followed: the events of opens separate one process's closes, a second watch
on each new file separates those of several, and a file with a hole waits for proof. The test's ranks now take turns, since
simultaneous closes of a tiny file can still make a set late.

A test script that ran `sleep` just after one set and not after the next also made that set late: the count of processes
had included the `sleep`. That errs on the safe side, and was left.

That left open to error: a set that for the first time has more files than the last, a file of varying size that is for
the first time written in two goes, or a piece under one block in a shared file, each with a stall at just that point.
The set is saved again when the rest arrives, but a failure before then would resume the job from part of a set.

## Early saving became a switch
No observation closes those holes: a program that is stalled before a new file looks just like one that has finished. Three ways
out were weighed and not built. A write to an output after the set could be a log line about the set. Processor time is also used by a rank
that spins in MPI. Saving early and having restores prefer the last proven set gains nothing over not saving early, and pushes
the proven set out of a retention of two. So the default saves proven sets only, and `--watch-regular` is the user's word that sets
are alike. The manual's two recipes give it. By arithmetic, the default makes a failure cost 1.5 intervals in place of 0.5, and a stop 1 in place of 0.

Waiting for proof would never save a program that removes its last set as soon as the next is written. After the first such loss,
each set is staged when it is written, and committed when it is proven. That holds the copy for a whole interval, so it is not done for
other programs. With the new default, the scenarios `watch` and `watch-slots` had no violation in 34 faults each.

A watcher also refuses to stage a set in memory unless a sixteenth of the tightest limit, or half of what was free, stays free. The agent gives its own buffers back
under pressure, but nobody can give back a staged file.

## The length of an output
The program is not held up, so the length is read after the fact. It is right if no write to the output lies between the
set's last write and the reading, and one inotify queue orders both. The kernel reports a write only when it is over, so a
reading must also be repeated, or precede a write of the set. Otherwise the set is passed over. LAMMPS writes the restored
step's frame again when it starts, which the recipe's `delay` prevents.

## Real models
Each ran on 4 ranks and a spare, as an ordinary user under a Slurm 25.05 that ran as root, with the manual's job script.

| | Faults | Against an unbroken run |
|---|---|---|
| MITgcm `global_ocean.cs32x15` with sea ice, 160 days from rest | A node off after step 40. NaNs in the air temperature filled the pickups from step 120; halt, rollback to a pin at 80 | 362 of 362 `.data` and `.meta` files identical |
| LAMMPS 2022.01, 10,976 atoms, 8,000 steps | A node off after step 2,000. A growing force from 4,800 lost atoms; rollback to a pin at 4,000 | 8 restart files and the trajectory identical |

Diagnostics were off in MITgcm. Its range check on the forcing runs at each start, and refused the stock humidity at day 40,
so that was off too. The rank that stopped exited with 0 and left the others waiting, hence `srun --wait`. Under 22.05 with
root's daemons, PMIx refused the user's direct connections, and without them MPI hung at start on a spare; placing-ranks-under-slurm.md has the cause.

## Cost
Processor time of agents, watchers and `kedge run`, on a local cluster of four nodes. Each watcher there sees all four nodes' events.

| | Sets | Watchers | All, as a share of the model's |
|---|---|---|---|
| First version | 6, about 6 s apart | 3.2-3.9 s | 4.5-6.1% |
| With a reused event buffer, 2 ms between looks at a growing output, and a quieter collector | 4, about 20 s apart | 1.6-2.1 s | 1.0-1.4% |

The rows differ in their spacing too, and the three changes were not measured apart. The collector had been a quarter of a
profile of watchers and agents. Wall times of runs one after the other differed by up to twice, with the machine's load. Run
side by side, watched against plain was +0.3, -2.2, +1.3 and +1.0% for LAMMPS, and -0.3, -6.9, -1.0 and -1.6% for MITgcm.
The ranks were not bound, and did not fill the machine.

## Thousands of ranks
On a local cluster, with 64 KiB for each rank, one run each at a load average of 70 or more:

| | Seconds |
|---|---|
| Import of 4,096 ranks, opened and closed one at a time and saved 8 at a time | 48.9 |
| Opened and closed 64 at a time | 27.5 |
| Also saved 64 at a time | 18.1 |
| Export of them | 3.2 |
| `kedge files save`; `restore`, with 2,048 processes | 13.7; 13.1 |

What is left of the import is the agents' work, which grows with the square of the ranks on a node: 312 here.

## An srun that outlives its tasks
The test of a heterogeneous job hung in 2 of 10 runs. The job had finished and Slurm had ended its step, but srun 22.05 sat in
`pmixp_abort_agent_stop`, joining a thread. `kedge run` now ends such a job once its step is gone. Of the next 18 runs all
passed, two of them 10 s late, as that wait would make them.

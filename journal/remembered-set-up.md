# Remembered set-up

## The problem

`kedge plan` gave resuming 2.6% of Halyard's runtime, and 7.6% of the largest sites'. Four fifths of that is the model's own set-up: 240 s at every relaunch, which computes what the broken run already had.

## The design

**One call.** The first sketch had two, recall and remember. They could be given different keys, and a program could remember without having asked. A loop whose body runs once, either way, has neither fault, and it reuses `kedge_field`, so Fortran's types and Python's values needed no new code.

**The rank decides what is fresh.** A memo begins with a text of all that it was made for, and ends with a sum. The rank that recalls it writes the text that it would write now, and compares. Agents and the leader never look inside, so none of their mistakes can make a stale memo pass.

**All or none, with no entry in the catalog.** Each rank verifies its memo, holds it open and sealed, and then votes. No vote is ever taken back, so the verdict is a function of the reports, and any leader gives the same. The leader's list of whole sets is only advice to ranks that have yet to vote. A rank that has voted yes and loses its agent gets an error and not "compute", since the others may have been told to recall.

**One floor.** `kedge run` stamps each launch, and names the earliest launch that it may recall from. That floor is part of the text. Agents and the leader can only raise their own copy of it, as at a close or a rollback. So every way of dropping memos is a maximum, which needs no order among messages.

**One way to move them.** The leader tells a node to read memos from another. That makes the partner's copy, mends it after a loss, reads ahead for a spare, and serves a rank that turns up where nobody expected it.

**Memory.** No decision of the pool counts memos as used, and each growth of the pool sheds them. So they cannot cause a skip.

## Ways to be stale, and what bars each

| Case | A simpler rule, and why it fails | The rule |
|---|---|---|
| A script runs one model on inputs a and b, and the fault comes in b | The key, or the arguments: `cp a input` leaves both the same. The program's place in its launch: a script may skip what is done, so b is second at first, and c is second next time. | Only the first program of a launch has memos, and a second drops them. |
| The fault comes between a and b | "Drop when all ranks have closed" misses a node that dies just after its close. | Any rank's close drops them, and waits up to 2 s for the leader to know. |
| The set-up reads the forcing of the restored date | The key: a program that forgets the date looks like one that does not need it. | A set-up after a probe or a restore is bound to that checkpoint, unless the program declares `KEDGE_ANY_STEP`. |
| A partition that is not reproducible is computed anew, and the weights for the old one are recalled | Judging each set-up by itself. | Each memo names the launch that made the one before it. |
| The binary is rebuilt while the job runs | The file's time differs on nodes that have their own copies, and the model may be in a shared library. | The build IDs of all that is loaded, or a sum of its code if it has none. |

The price of the first rule is that a script's second and later programs always compute.

### What that table missed

A model that tested the feature got four stale recalls within ten minutes.

**A script that moves on after a crash.** It tried each input once, so the relaunch's first program had the next input. A script that halves the time step does the same. The wrong guess was that a relaunch's first program continues the broken one. These were weighed:

| Option | Why not |
|---|---|
| Recall after a lost node, and not after a crash | A script that counts its tries moves on after either. |
| Recall only if the broken run had saved | The script that halves the time step resumes from that save. |
| Sum the environment | Launchers change dozens of variables, each site others, and a namelist is not among them. |
| Sum the files that the set-up reads | No unprivileged call tells which they are, and FESOM2 reads its namelists before it opens Kedge. |
| Sum the working directory | Outputs and logs change it, and inputs may lie elsewhere. |

Two scripts that need different answers look alike, so the user declares. `kedge run` lists the programs that its command names, and a rank that is none of them is remembered only by `KEDGE_INPUT`. That also takes in harmless wrappers such as `numactl`, which cost their user one variable.

**Code that was not summed.** Without a build ID, only read-only segments counted, so `long factor = 2` changed nothing. The writable ones are now read from the file. A library or module that the set-up itself loads is never loaded by a relaunch that recalls, so the memo lists those files with their sizes and times. That also mended a loss of time: the second set-up's sum had included what the first one's body loaded, so it could never match. A library that the body opens and closes again is still unseen.

## Other wrong turns

- **Three or four copies.** A test waited for a second `remembered` event after a lost node, and once waited in vain. Counting the agents' memos showed why: in 37 of 45 runs some had three or four holders. Nodes get new partners when their state's size becomes known, which is just when the copies are under way. With a partner that stays, 24 of 24 runs had exactly two. The test now counts the copies themselves.
- **Every rehearsal failed** for half an hour, since a missing file read as one empty line, and so as a set-up. Only the new script had been run.
- **Arguments.** The fault suite's rank had its run's ID among its arguments, and so never recalled. That is the rule at work, and a rehearsal names the cause.

## FESOM2

The model was FESOM2 of December 2026, with sea ice and CORE2 forcing, built without CVMix. Its test mesh was refined to 188,661 surface nodes and 47 layers. The machine was busy, with a load of 30 to 70 on 32 cores.

On 4 ranks, a set-up of 3.8 s went to:

| Part | s | Remembered |
|---|---|---|
| Reading the mesh and its edges, mostly on rank 0, and its geometry | 1.32 | yes |
| Interpolating the climatology, which a restart does too | 0.68 | yes |
| Allocating and zeroing arrays | 0.77 | no |
| Advection stencils, layers, the stiffness matrix and mixing, much of it first touch too | 0.64 | no |
| Forcing, ice, and writing the mesh's file | 0.37 | no |

Two loops took about 160 lines, of which 80 are a generated list of the mesh's and the partition's members, and 36 allocate arrays of unknown shape. MPI's datatypes are made again after a recall. Checkpoints, through the model's own raw restart file, took 38 more lines. On the unrefined mesh, `kedge rehearse` first found that the restart lacks `Ssurf`. With that saved it said `EXACT`, also for the relaunch that recalls.

These are the model's own timers, in three pairs of a first launch and a relaunch on a spare:

| Ranks | Computed, s | Recalled, s | Share | The mesh alone |
|---|---|---|---|---|
| 4 | 4.20, 4.01, 4.46 | 1.97, 2.10, 2.41 | 47 to 54% | 1.41-1.58 s, and then 0.16-0.21 |
| 16 | 3.27, 3.07, 2.63 | 1.17, 0.99, 0.96 | 32 to 37% | 1.42-1.63 s, and then 0.06-0.12 |

**The target of a fifth is missed for the whole set-up.** What is left shrinks with more ranks, and the mesh's part does not, so a real job should do better. That was not measured. The memos were 0.6 GB, about half the size of the state.

## Against saving the same data in every checkpoint

`test/measure/set-up.sh` loses one of 4 nodes, with 16 ranks that each have 32 MiB of state and 16 MiB of set-up, which takes 5 s. These are three runs in turn, at a load of 70 to 130 on 32 cores, so only the first column's large difference is sure. No quiet machine was free.

| | From the fault to the first step, s | From a call to saved, s |
|---|---|---|
| Computed | 6.49, 6.95, 7.10 | 0.129, 0.172, 0.148 |
| Remembered | 1.10, 1.01, 1.21 | 0.150, 0.145, 0.156 |
| Saved | 0.76, 0.94, 0.97 | 0.164, 0.231, 0.200 |

Remembering took the slowest rank 0.1 s, once. Saving resumes a little sooner, since it has no vote of its own, and pays for that at every checkpoint.

The figures for whole campaigns are projections by `kedge plan`, of runtime lost in %. Either way spares 192 s of 240 s. Saving spares it in each new allocation too.

| | Halyard, through the store | by a job of keepers | The largest sites, through the store | by a job of keepers |
|---|---|---|---|---|
| Computed | 10.68 | 7.71 | 17.83 | 16.16 |
| Remembered | **9.10** | 6.09 | **13.32** | 11.58 |
| Remembered, sparing only FESOM2's two thirds | 9.37 | 6.37 | 14.10 | 12.40 |
| Saved, a twentieth of the state | 9.38 | **5.72** | 13.62 | **10.83** |
| Saved, a quarter | 10.46 | 6.11 | 14.64 | 11.23 |
| Saved, a half, as in FESOM2 | 11.82 | 6.47 | 15.92 | 11.69 |

Remembering wins at every size through the store, and at FESOM2's size everywhere, so it stays. Saving wins for small results where allocations change by way of keepers, and the manual says so. Keepers could carry memos too, but the next allocation is another `kedge run`, whose inputs may have changed.

## The leader's work

With 128 ranks a node, a step after a vote takes 14 µs at 2,048 nodes and 87 µs at 8,192. One after a change of holdings takes 3 and 17 ms, and those come only while copies are made. A job with no set-up costs nothing. The vote was not timed with thousands of real agents.

## Not tried

Compressing memos, and putting them on the node's disk when memory is short.

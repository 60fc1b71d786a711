# Watching real models

[The rule](one-rule-for-watched-sets.md) had met real programs only as a sketch, on one machine. A model that had not written it ran the shipped recipes on a private Slurm, and read the code and the ported tests.
It found [eight mistakes that went unnoticed](bugs/watch-mistakes-went-unnoticed.md), and [four faults in the recipes](bugs/watch-recipes-misled.md).

## Twenty kills each

[kills.sh](../test/lib/kills.sh) submits a recipe to three nodes, of which one is a spare. It kills ranks, `kedge run`, and whole nodes with their disks and memory, about equally often. The job has no end until the last kill,
so no machine is too fast for the test. These runs had `KILLS=20`, and **every compared file had the unbroken run's bytes**. A cell has the `SEED`, and how many files were compared.

| Program | What was compared | `FILES=shared` | `FILES=memory` |
|---|---|---|---|
| GROMACS 2022.5 | The trajectory, the energies and the last structure | 13; 3 | 14; 3 |
| LAMMPS | The trajectory, with 17 digits | 5; 1 | 2; 1 |
| OpenFOAM's icoFoam | Every time's fields, or from memory the last time's | 6; 572 | 2; 12 |
| MITgcm's `lab_sea`, on 2 ranks | All diagnostics, and the last pickups | 7; 2,712 | 2; 2,712 |
| A coupled toy with CESM's habits | Its log and history files | 8; 841 | 2; 625 |

MITgcm is no Debian package, so its script is not in the tree. The runs were spread over the fixes below. The four scripts then passed on the last build with their usual three kills, in 48 to 59 s.

Some earlier runs did not finish:

- Four lost two of their three nodes, and stood still past the test's limit. Kedge waits out `--node-wait` even once Slurm has removed the nodes, and then as long again for its drain.
  That costs only time, but it is 20 minutes by default. The test now gives 15 s. To requeue at once would be better.
- LAMMPS in memory was once left `FAILED` just after Kedge had requeued it. The test was then starting requeued jobs early, probably inside the time for which Slurm revokes their credentials.
  That cause was not confirmed. The test no longer does so, prints Slurm's log if it fails, and passed with the same seed.
- Waits of 30 to 90 s were first blamed on the guards, which had done their work. They shrank once the test's bridge had a fixed address, and Slurm a short `KillWait`.

## Again, after the last fixes

Each run had 20 kills, and again every compared file had the unbroken run's bytes. None failed or was repeated. They took 137 to 251 s.
The watchers of the two builds differ only in [how processes are listed](trimming-the-watcher.md). A cell has the place of the files, the seed, and how many files were compared.

| Program | The watcher of commit 365e4ac3 | Commit d6ea32fd |
|---|---|---|
| GROMACS | Shared; 22; 3 | Memory; 32; 3 |
| LAMMPS | Memory; 23; 1 | Shared; 33; 1 |
| OpenFOAM | Shared; 24; 512 | Memory; 34; 12 |
| MITgcm | Memory; 25; 3,480 | Memory; 35; 2,648 |
| The coupled toy | Shared; 21; 481 | Shared; 31; 601 |

On the second, the property test's seeds 0 to 499 found no flaw in 2,729 resumed launches, the Go tests passed with `-race`, and `watch-prunes` had no violation in 34 faults.

Two kinds of test were found to be flaky. `mapped-set-called-unread` wrote sets faster than a busy watcher saved them, so its rehearsal never came to the kill; it and its twin now wait for each save.
And `gmx solvate -maxsol` chose molecules at random, which were at times too far apart to be pulled; they are now on a grid.

## A built-in check, where some sets have one more file

A program wrote NetCDF-4 files of growing size, and a second one in some sets, under `--check netcdf`.

| Case | Result |
|---|---|
| Every second or fifth set has it. | Status 0. Such a set is not finished until a later one is, which is then saved in its place. A stop had been expected. |
| Such a set is a run's last, and the job is extended. | It was saved, so the next three have too few files, and the job ends with 70. With a command as its check, as the message says, it resumes and ends with 0. |

Nothing wrong is saved. The count stays, since the format cannot tell a rare file from a missing one. The manual now names the way on, and `TestABuiltInCheckNeedsTheLastCheckpointsFiles` keeps it.

## The pause in memory

The [figures](../docs/reference/performance.md#an-unchanged-model) are from these trials, at loads of 130 to 200 on 32 cores. The pause by itself is the file's size over the rate, 2.93 s. The whole run's time mostly shows the load.

| Trial | Pause by itself, s | By the recipe | Whole run by itself, s | By the recipe |
|---|---|---|---|---|
| 1 | 2.998 | 0.109 | 61.2 | 51.0 |
| 2 | 2.954 | 0.113 | 56.4 | 54.1 |
| 3 | 2.947 | 0.066 | 54.6 | 42.7 |
| 4 | 2.951 | 0.060 | 53.8 | 40.7 |

The mount has no cache for writes, so a real client that has one would hide some of the first pause. The trials had no trajectory, which would still go to the shared file system.

## GROMACS's checkpoints

With `md-vv`, GROMACS misses a failed write, and renames the stump into place. Under the first form of the rule, the plain `--watch state.cpt` saved one with 70,720 of 87,120 bytes, and ended with 0.

| Option | Result |
|---|---|
| Ask for the last checkpoint's size | Whole files have 16,812 or 17,268 bytes, so most finished jobs would end with 70. |
| Allow 2,048 bytes, as 0.4.0 did | It is a threshold, and large sums of energies defeat it. |
| Run `gmx dump` unasked | Sites name that program differently, and it may not be on a watcher's path. |
| Walk over the file's sections by their counts | Taken. They must lead to the trailer at the file's end. |

So a fixed name gets the built-in check of its format, and any other must keep its size. The layout was taken from GROMACS's source. Version 2022.5 wrote 12 files for the test, with pulling, free energy,
an expanded ensemble, adaptive biases, the modular simulator and double precision. All pass, and none does when it is cut at any length, or loses 512 bytes at any offset.

The section of swapped ions was first written from a later source, and failed on a real file: it differs between releases. Such files, and unknown versions, are judged by size.
Essential dynamics, and the format's versions 17 to 21 and 23, follow the source but met no real file.

The first version also stored the count of renames as the file's label, and a restore then moved the file aside twice. Three older scripts caught that. The kill test did not, since the next launch went on rightly.

## The ported tests

All 23 scripts of the rule's bugs keep their triggers, in the form that is still allowed. Where they gained a `--check`, the trigger has nothing to do with sizes. The 20 deleted scripts all tested slots, pointers, pairing or open outputs.

- Three scripts about varying sizes had come to rely on a `--check` that knew the answer. Each now first runs without it, and must end with 70 before any relaunch.
- The planted bug `closed-is-complete` named a deleted file. It is caught again.
- `renamed-last-set-falls-back` now needs the `--check` that its log names, since its fixed name varies in size.
- `old-sets-repacked` passes only on its second run, which it always allowed. 0.4.0 let a script pack old sets under their own names, and the rule ends that job with 70 once.

In single trials, jobs that 0.4.0 had saved for GROMACS and LAMMPS resumed exactly, and a rehearsal caught a mark in other units than the label.

With these fixes the package had about 4,630 lines, and [trimming it](trimming-the-watcher.md) saved few.

## Before release 0.6.0

At commit 60b7cbd3, with `KILLS=8 SEED=56`, every compared file had the unbroken run's bytes: 3 of GROMACS, 1 of LAMMPS, 416 of OpenFOAM and 385 of the coupled toy. Neither Debian nor conda-forge has MITgcm, so it was not run. Nor was OpenFOAM in memory.

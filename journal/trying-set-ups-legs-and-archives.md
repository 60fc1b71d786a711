# Trying set-ups, legs and archives as a user

A model that wrote none of this code tried each feature within minutes of its landing, with gfortran 12, gcc 12, Python 3.11, Open MPI 4.1.4 and MinIO. It read the feature's page for the promises, and the code for what that takes on trust. Each find was repeated with a control, or on release 0.6.0.

The random faults found nothing. Every wrong answer came of an ordinary habit of a user or a tool that the code had no way to see.

## What was wrong, with status 0

| Feature | The habit | What came of it | Script |
|---|---|---|---|
| Set-up | A script tries each input once, and moves on after a crash | The second input got the first one's set-up | `script-moves-on-after-crash` |
| Set-up | A rebuild with no build ID changes only a variable's first value; the set-up opens a library, or imports a module | The old code's results were recalled | `code-changes-unseen` |
| Legs | The job goes back by `KEDGE_REPLACE`, or by a reset that a rebuilt log has forgotten | Leg 3 ran from step 5 | `legs-outlive-their-work` |
| Archive | The job is rolled back between two runs of the command | A branch began from the abandoned work | `archive-revives-abandoned-run` |
| Outputs | A Fortran unit writes equal rows, and has no `POSITION` | 30 of 96 programs lost rows, or got one twice | `zeros-in-every-kind-of-unit` |
| Watched outputs | A month is packed and then emptied, and not deleted | The month was lost | `month-packed-and-emptied` |

The last two had been called fixed, and their own scripts passed. Each fix had been built for the one program that showed the bug. A grid of that program's neighbours, compared with an unbroken run or with the last release, took two minutes to write and to run.

## What held

| Promise | What was tried |
|---|---|
| All ranks recall, or all compute, and the bytes are right | An MPI model in Fortran had two set-ups, of which the second rested on the first, with strided, complex, logical and character fields. It met 94 random faults in 73 launches: nodes killed, wiped and frozen, agents and ranks killed, and many a second fault just as the ranks opened Kedge. 135 set-ups were recalled and 6 computed. |
| A set-up causes no skip | 22 MiB a rank under a cap of 64 MiB, beside a state that grew to 27 MiB, with disks and without. |
| A set-up is not stale | Another number of ranks, and after the fix ten ways to wrap the program. 15 kinds of Python value came back equal, except that a strided view comes back contiguous. |
| Only the next leg runs | Rollbacks back, forward and across branches, nine in a row, a lost last checkpoint, a rebuilt log, and `SlowDown` on the leg's record. |
| An archive lists only what is whole | Three commands at once beside a running job, about 220 runs, of which 14 were killed. Also damage on either side, a full disk, another user, a store of 0.6.0, VeloC's pairs of names, a watched job, and a bucket that cut and garbled answers. |
| A packed month comes back | 25 of 30 variants equalled the unbroken run: headers, two files, quick steps, and kills during and after the second packing. One is in the table above, and two ended with status 70. Two got the month twice, since they add it to an archive or number it by counting. |
| Equal rows, after the trial was built | Kills at six points, `noatime`, ten outputs on two ranks, ignored errors, and a rehearsal. No masked byte reached an output. Three habits still lost a row: `equal-rows-escape-their-trial`. |
| No set is saved with a later line that matches no mark | A mistaken mark, with the line from 0 to 1.5 s after the set, and a crash: five runs had each line once. A header that came after the first set came once too. |
| A bucket's refusals cost only time | `SlowDown` for 60 to 100 s on parts, on an upload's end and on every request, and with a deadline or three signals. |
| A store needs no hard links | Legs, a rollback, an archive, an export, `recover`, `--watch` and `--output`, on the imitation of DAOS with each of three errors from `link`. |

Two archive commands at once once raised a false alarm of damage. Each writes a file's chunks in its own order, so one read the other's bytes by its own index.

A C++ program that leaves a set-up's loop by an exception, and then begins it again, has that call taken for the loop's end. With `kedge_cancel` first, all ranks compute at the relaunch.

## Wrong guesses

- A set-up under `--watch` might have outlived the restored date. But a watched program cannot open Kedge at all.
- The store's log might have forgotten a rollback once the checkpoints that it left were deleted, and so revived a leg. It does not.
- A node was lost to a stall of 2 s in one test, which looked like a new haste in the leader. Release 0.6.0 does the same: both bore a stop of 2 s, and neither one of 2.6 s.

## Tests that fail now and then

The new scripts of these features ran 51 times on two cores, four at a time, and none failed. With `-stall 2s`, 4 of 72 runs failed, all of set-ups, whose scripts count launches.

| Failures | Cause | Cure |
|---|---|---|
| 3 | A stalled agent was taken for lost, which made one more launch. | A longer heartbeat for those clusters |
| 1 | Episodes that run side by side shared Open MPI's session directory. Of two `mpirun`s that make it at once, one fails. This needs no stall. | A directory for each episode |

With both cures, 18 of 18 runs passed with stalls.

## After the fixes

The checks were repeated on the code of "docs: give the campaign's losses and the times of a recovery".

| Check | Result |
|---|---|
| Set-ups, with another seed | 35 faults and 29 launches; 49 recalled and 2 computed, none mixed or wrong. No wrapped program recalled. |
| The grid of Fortran units | 96 of 96 |
| Packed months | The same 25 of 30. The month that is emptied at once is still lost: `month-emptied-unseen`. |
| Three archive commands at once | 217 runs, of which 44 were killed, with no false alarm. Every pin is there and verifies. |
| Legs after `KEDGE_REPLACE` and a rebuilt log | Leg 3 is refused. |
| A job on NFS 4.2, Intel MPI in three ways, and two of the bucket's cases | Right |
| OpenPBS | One run was ended at 450 s with no verdict, after its first job had finished, and the cause is not known. A second, which was watched, was right. There PBS took over a minute to end the job that had lost a node. |

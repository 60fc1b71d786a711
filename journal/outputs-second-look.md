# A second look at outputs

A model that had not built [the file for each run](a-file-for-each-run.md) went over its known gaps, and looked for others. Each script below failed before its fix.

## Programs that empty the file
Outside `kedge run`, or with no roll, a start-up routine emptied the only copy of the saved rows: `emptied-without-launcher.sh`.

A worse case was new. A Fortran `OPEN` without `position='append'` is right in an unbroken run, and writes over the restored rows in a resumed one. The library took that for a log that was rotated, saved on, and reported success.
The two look alike, so rotation in place has gone: a checkpoint call now fails whenever the file has lost rows. A program rotates with `kedge_unprotect` and a new name.

| Way to keep the rows | Why not |
|---|---|
| Always keep a second copy | It doubles every job's writes and quota. |
| Make the finished file read-only | The program must reopen its own file, and root ignores the mode. |
| Refuse a first run that finds a file at the name | A failed attempt leaves one too, and so does each later month after a rollback. |
| Refuse only a file that was written since the process began | Start times have ticks of 10 ms, and a model opens its file within one. |
| **Keep a second copy where a first run has found a file** | A program that has yet to restore does the same at every start, so its first shows it. A false alarm costs only room. |

The `OPEN` cannot be seen beforehand, since gfortran seeks to the end and does not set `O_APPEND`. So every resumed run has a spare until its first checkpoint call. That is a second copy at each restore.
A hard link to the earlier run's file would be free, but has later rows, which `kedge run` could not tell from saved ones, and cutting it would cut a user's own links to it.

A program that is changed in mid-job to empty the name is still not covered outside `kedge run`. Its restore fails.

## Fortran's buffers
MITgcm never flushes its statistics file. With `--output-flushed`, which was thus a false promise but the only way to run it, a killed node left 16,786 of 16,809 lines, and the job reported success: `fortran-buffer-loses-rows.sh`.
A first trial had seemed to pass, since a wrong setting had the model write only at its end.

Standard Fortran can find a file's unit with `INQUIRE`, so the binding now flushes it before each save and load, and needs no promise. It asks only about outputs that have a descriptor, since `INQUIRE` goes to the file system.

Random faults found the next. gfortran reports no error when the disk is full, even to `FLUSH`. A checkpoint counted the short file, and the job resumed with a step missing: `fortran-hides-full-disk.sh`.
The unit still knows how long the file should be, so a shorter file now fails every call until a restore. A disk that fills and empties again between two checkpoints can still garble the file unseen, as it would without Kedge.

## Ranks that have gone
On fewer ranks, each saved output has a guardian: its place in the list, modulo the ranks. The guardian fetches the mark, and counts itself among the file's ranks before the verdict. After it, an output with no keeper has no owner, and the guardian cuts it back.
A guardian that looked only afterwards could find that a quick owner had come and gone, and cut that owner's rows. The leader needed no change.

A relative name is looked for in the guardian's directory. If the rank that has gone had another, its file is taken for moved away.

## Scripts that hold the output
A rank refuses an output that it, or any process above it, has open for writing by its public name. `kedge run` passes on what is open above itself, and makes the same check of `--output`.
That also caught `kedge run --output log -- ... >log`, which lost every row and exited with 0: `redirected-run-loses-rows.sh`.

A script on another machine, with no `kedge run`, [stays unseen](bugs/own-launch-cuts-script-off.md). A read lease fails while anyone has the file open to write, but only within one kernel. To copy the rows into the old inode at the end would serve the script, and a wrapper on a thawed node too.

## Random faults
Four MPI programs, in C, Fortran, Python and Go, ran on three ranks with shared, monthly, per-rank and `--output` files. Each seed drew five or six faults: a rank, node or `kedge run` killed or frozen,
a rollback, a new allocation, a moved or copied run directory, a frozen store, or a full disk. Some seeds ran a script with two programs. Every file was compared with an unbroken run's.

Of 29 runs, 27 matched. One was the full disk under gfortran. The other left a hidden, empty file beside a finished month, from a rank that died before it reached the leader. `kedge run` now tidies those too, unless it is killed itself after that month.
`kedge rehearse` called all four programs exact. With the flush, MITgcm had all 16,809 lines and 671 data files of its unbroken run.

## A replaced allocation
Its own leader vouched for a rank that named next month's file, which then took the place of the successor's: `cut-off-allocation-begins-output.sh`.
The leader now follows each answer with a look at the store log. A new output waits for that second answer only if its name or directory is taken, so a new month begins as before during an outage.
[A restore in such an allocation](bugs/cut-off-allocation-restores.md) was [closed later](outputs-last-gaps.md).

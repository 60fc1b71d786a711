# One notion of a set

## The problem
`--watch` knew one shape: files in a fixed directory, with an integer in their names. CESM and WRF write dates, OpenFOAM a directory for
each rank and time, GROMACS one name, and many a pointer file. The watcher also took inotify's events as the truth. 16,000 files
overflowed the queue and ended the job, and every node looked up every restart file at each launch.

## Listings, not events
A node hears nothing of a directory that another node has made, and misses the first files in one that it made itself. So events cannot
be made complete, and the truth is now a listing, by the one node that answers for a directory. Events only say when to look. Without them the
wait is a quarter of the time since the last change, and a listing never takes more than a fifth of the time. Sets that are past are not entered.
A launch looks up 500 shared files 500 times, on 2 nodes and on 8.

A set is then all that lies under paths with one label, and the four shapes differ only in how labels are ordered. Two things still need events:
a rename into place, which no listing can tell from a new file, and the order of writes to outputs.

The first plan told new files from inputs by a clock read in the directory. That would have ignored the files of a node whose clock is behind. The first
listing's stamps need no clock.

The sizes now come from the listing node, and NFS may answer its `stat` from a cache that is a minute old. So a file is opened to be measured, and every node that copies
a slice checks the size and time again. That follows nfs(5), and has not been run on NFS.

## Slots
Listings can miss a turn, so a file first joined the newest set of its slot, which heals itself. The scenario `watch-slots` failed at once:
a watcher that waits in a commit reports several turns together, each node's first turn joined another's last, and steps ran ahead of the program's.
Each part now counts its own turns. Times decide only for a part that was seen in two slots by one listing, which is the only way to miss one.

## Sets that are removed
The copy ahead of proof (sets-that-are-removed.md) relied on hearing of the last write before a removal. A hard link needs no such news, holds no memory,
and works from any node. It keeps the freed space until the set is saved, so it begins only after the first removal, and that set is lost.

## Pointers
A pointer is rewritten before its set is proven, so each version is read as it appears. A version belongs to the set whose label it newly mentions.
Order would not do, as some models write the pointer first. A mere mention would not either: `mom5.r.4` names the set 5 too.

## `--watch-regular` is gone
watching.md found that no observation tells a stalled program from a finished one. The switch saved an interval for each failure and could restore part of a set,
and both recipes had it. It also needed counts of closes and processes, which a listing cannot give. A program gets that interval back safely by renaming one name into place.

## Sets that are given up
A set that lacks a file of the last, or has a shorter one, is passed over. Sets also shrink for good, so the third in a row is saved, or the second if the size was seen only once.
The first rule took any shrinking of a file over 4 KiB. OpenFOAM's headers have the time as text, so 0.5 is a byte shorter than 0.45: it lost every
second set, and the last. Differences up to 64 bytes now mean nothing. Holes in a file of the right size still cannot be seen.

## The length of an output
Two faults: a buffer that is flushed after the set, and a set that is closed after later output.

| Way | Why not |
|---|---|
| A full buffer is never small, so writes under 2 KiB on both sides of the set show that the program flushes | It was built. It shows a flush at some time, and not at the set. Programs that flushed every 7 or 30 steps, or had a buffer of 1 KiB, lost 2, 10 and 20 steps and exited with 0. |
| A close after the set, with no growth between, shows that the buffer was empty | It was built too. The kernel closes the files of a program that is killed. With a buffer of 1 MB, and a script that outlived the program by 3 s, 400 steps were lost. |
| The length ends a line, or no block | gfortran and Python empty their buffers at whole records. |
| Tell the runtime by the descriptor's flags or its libraries | A guess for each runtime. |
| After a resume, find the new output in the old tail | It needs a reproducible program, a second relaunch, and a tail that may never have been written. |

So an output that is open at the set takes the user's word, unless the job then exits with 0 and has added nothing to it. The price is
that a program that flushes each line needs `--output-flushed` too, and is ended with that advice if it lacks it.

Whether an output is open cannot be told from the kernel's events alone. An open does not say that it is for writing, so a file that was there
before the launch seemed unused until its buffer first filled, and a crash before that lost every step. Two opens in a row also merge into one
event, and one close then seemed to be the last. So each inspection also looks for the output's writers in `/proc`.
Opens were counted at first. Two readers' closes merge too, and then a closed output stayed open for good, in one test run of ten under load.
A writer that `/proc` showed was then taken to have been there since the last write. A helper that appended a line and closed the file so hid the program's own
descriptor, and 100 to 200 steps were lost. A writer that no open explains now counts as having been there all along.

An output must also stand still while the set is written. One burst is allowed before the last open, because one rank may begin the set while another writes that
step's line. A set that fails these tests is passed over. Ending the job at the first would make a late reading fatal, so it takes three in a row and a minute.

## Real models
Each ran the manual's script on 4 ranks under Slurm 22.05, and one of its two nodes was switched off after a set was durable.

| | Against an unbroken run |
|---|---|
| GROMACS 2022, SPC/E water, 12,000 steps, with `-reprod` and a checkpoint every 3 s | The last frame, both trajectories and the energies are identical. |
| OpenFOAM 1912, `icoFoam` cavity of 10,000 cells, `purgeWrite 2` | 48 of 48 files of the last two times are identical. |
| MITgcm `tutorial_baroclinic_gyre`, 3,000 steps, two slots on the nodes | 160 of 160 diagnostic files and the last two pickups are identical. The slots' names are swapped, as each launch begins with A. |
| LAMMPS, 10,976 atoms, 8,000 steps | 8 restart files and the trajectory are identical. |

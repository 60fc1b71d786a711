# Trying to break the rules for users' files

A model that wrote none of the rules for [`--output`](seeding-a-launchs-file.md), [buffers](no-search-for-buffers.md) and [watched outputs](watched-outputs-by-rule.md) read them, and then tried them as a user would.
It looked for lost or repeated rows, for right programs that 0.6.0 ran, and for jobs that stop for a person. All runs were on one busy machine, on ext4.

## What broke

Each script passes with its control, and was also run on 0.6.0.

| Bug | Result | 0.6.0 | Now |
|---|---|---|---|
| [A month is packed after its last set](bugs/month-packed-after-its-last-set.md) | The month is destroyed. | The same | Fixed, but for [a fixed name](bugs/fixed-name-packed-after-its-last-set.md) |
| [A month comes and goes between listings](bugs/month-packed-between-listings.md) | Rows are destroyed. | The same | Open |
| [A batched output passes for finished](bugs/batched-output-called-finished.md) | Rows are missing. | Right | Fixed |
| [So does a numbered one](bugs/batched-probe-called-finished.md) | Rows are missing. | Right | Fixed later |
| [A thawed rank appends to a new month](bugs/thawed-rank-appends-to-new-month.md) | A row comes twice. | The same | Open |
| [A thawed rank renames the output](bugs/thawed-rank-renames-live-output.md) | A month is replaced. | The same | Open |
| [Plain `gzip` meets a hidden name](bugs/plain-gzip-fails-after-lost-node.md) | The job stops. | Right | Open |
| [A bare file gets its header again](bugs/bare-file-repeats-header.md) | A row comes twice. | Right | Open |
| [Equal rows outgrow the seed](bugs/equal-rows-outgrow-seed.md) | Rows are missing. | Right | Open |
| [An older Python file is not flushed](bugs/older-python-file-loses-rows.md) | Rows are missing. | Right | Fixed |
| [Nor is a buffer over the program's own stream](bugs/python-tee-loses-rows.md) | Rows are missing. | Right | Fixed |

The first matters most, since it needs only an ordinary model and one kill. The rules' authors had named five of the others as limits, with no script.

The finds under `--watch` came from reading each rule, and asking which other program leaves the same files. Random kills found none of them.

## A race that an old script shows

`test/privileged/outputs/finished-output-changes-hands.sh` failed once at a load of about 160, and passed the next seven times. After its rollback, `rows.1` kept the abandoned steps 4, 5 and 7, with status 0.
With 16 copies on four cores, it failed so in one of eight runs, and in one of eight on 0.6.0. Another run on 0.6.0 lost the row of step 7 before any rollback.
In that script, a rank names and drops an output straight after a restore on more ranks, while another rank holds its saved mark. [The bug's account](bugs/slow-guardian-cuts-new-row.md) has the cause and the fix.

## What held

| Trial | Result |
|---|---|
| Models in gfortran, C++ and Python wrote one file of `--output`, and were killed twice. They opened it at the start, after the restore, at the first row or for each row. They appended, truncated or gave no position, had four policies for a header, and wrote distinct, equal or rare rows. | 141 of 165 gave the file of an unbroken run. The other 24 are all the bare file's header. |
| Python opened its output in 21 ways, such as through `codecs`, `logging`, `dup`, `detach`, a thread or a frozen collector. Each was tried with `--output` and with `output_path`, and killed twice. | 38 of 42 were exact. Two are the Python bugs above. Both with `_pyio` were refused at the first save, and with `output_path`, 0.6.0 had lost those rows silently. |
| Three watched ranks in C++ and in gfortran wrote a buffered file for each month, with neither `--done` nor `--output-flushed`. Three ranks were killed at random moments, and the first node once. | All four runs had each row once, after 16 restores, of which 12 hid the names. |
| An SCR program in C++, on one rank, had a log in `--output`, and checkpoints of which every second was an output too. It met the same faults. | All four runs were exact, after 16 restores. |

Four earlier runs of the watched trial were called wrong by a mistake in the trial's own count of bytes, and show nothing.

## What was not tried

- VeloC, SCR on several ranks, its loose routes and inherited files, and another user's notes.
- `--output-again`, marks with `{time}`, a false `--start-from`, and stores that were carried.
- Lost nodes in the two trials of ways to open a file.
- Slurm, NFS or any parallel file system, full disks, flang, and LLVM's C++ library.
- GROMACS, LAMMPS and OpenFOAM.

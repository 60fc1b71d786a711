# What the rules for outputs cost

[The seed](seeding-a-launchs-file.md) and [the end of the searches](no-search-for-buffers.md) were timed against release 0.6.0 with `test/measure/output-rules.sh`. It has one Python rank with a million objects, and one file of `--output` on ext4, which cannot clone.

The two versions ran alternately, three times each. The 32-core machine ran nothing else, and each cell has the range of its runs.

## With 1 GiB of saved rows, in seconds

| | 0.6.0 | Now, if the model appends | Now, if it empties the file |
|---|---|---|---|
| From the command to the program's start | 1.9 to 2.2, and once 6.1 | 2.4 to 2.5 | 2.4 to 2.6 |
| That launch's restore | 2.3 to 2.7, and once 8.0 | 2.9 to 3.2, and once 6.3 | 3.3 to 3.9 |
| From a crash to the program's start | 0.6 | 1.8 to 1.9 | 1.9 to 2.0 |
| That launch's restore | 2.3 to 2.7 | 2.9 to 3.2 | 3.3 to 3.6 |

The column for 0.6.0 has the runs of both models. On a busy machine, with 256 MiB, a crash cost 1.9 to 2.4 s in all, against 1.5 to 1.8 s.

So a failure costs about 2 s more for each GiB. `kedge run` reads the last launch's whole file twice, where it had only that launch's rows, and copies the spare. The restore reads the seed twice, or fills an emptied file. The figures that stand apart are from each version's first run on a fresh machine, and their cause was not looked for.

An output of `kedge_output_path` has no seed, and pays none of this.

## A save, and an open, in milliseconds

| | 0.6.0 | Now |
|---|---|---|
| The first save's pause | 38 to 53 | 2.1 to 2.7 |
| The median pause | 1.5 to 2.2 | 1.8 to 2.2 |
| To open and close any file for writing | 0.010 to 0.016 | 0.055 to 0.103 |

The search that the first save made is now made once, at the load, and only for a file that is open by then.

## Not timed
A relaunch for a misleading seed or a rewritten file costs one more start and restore. [The question after a move](bugs/carried-store-keeps-abandoned-rows.md) costs a restore one look at each doubtful file. No run was made on a network file system, or with many ranks.

## The size of the code
`client/c/outputs` has 5,669 lines, and had 5,619. The rules alone made it smaller. The fixes that followed, such as [the wait for a guardian](bugs/slow-guardian-cuts-new-row.md), took that back, so the aim of less code was missed.

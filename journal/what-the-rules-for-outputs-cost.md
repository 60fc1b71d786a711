# What the rules for outputs cost

[The seed](seeding-a-launchs-file.md) and [the end of the searches](no-search-for-buffers.md) were timed against release 0.6.0 with `test/measure/output-rules.sh`. It has one Python rank with a million objects, and one file of `--output` on ext4, which cannot clone.

The two versions ran alternately, three times each. The 32-core machine was busy, with a load of 40 to 60, so each cell has the range of its three runs.

## With 1 GiB of saved rows, in seconds

| | 0.6.0 | Now, if the model appends | Now, if it empties the file |
|---|---|---|---|
| From the command to the program's start | 2.1 to 2.6 | 2.7 to 2.9 | 2.6 to 2.8 |
| That launch's restore | 3.3 to 5.0 | 5.2 to 8.1 | 3.8 to 4.1 |
| From a crash to the program's start | 0.6 to 0.8 | 1.8 to 2.0 | 1.8 to 2.1 |
| That launch's restore | 3.1 to 4.1 | 3.9 to 5.8 | 4.2 to 5.4 |

The column for 0.6.0 has the runs of both models. With 256 MiB, a crash cost 1.9 to 2.4 s in all, against 1.5 to 1.8 s.

So a failure costs about 2 s more for each GiB. `kedge run` reads the last launch's whole file twice, where it had only that launch's rows, and copies the spare. The restore reads the seed twice, or fills an emptied file. The worst figures are those of a first resume that appends. The cause was not looked for; the seed's unwritten pages may hold up the restore's syncs.

An output of `kedge_output_path` has no seed, and pays none of this.

## A save, and an open, in milliseconds

| | 0.6.0 | Now |
|---|---|---|
| The first save's pause | 62 to 92 | 2.2 to 4.2 |
| The median pause | 2.5 to 5.4 | 1.8 to 3.8 |
| To open and close any file for writing | 0.009 to 0.034 | 0.058 to 0.084 |

The search that the first save made is now made once, at the load, and only for a file that is open by then.

## Not timed
A relaunch for a misleading seed or a rewritten file costs one more start and restore. [The question after a move](bugs/carried-store-keeps-abandoned-rows.md) costs a restore one look at each doubtful file. No run was made on a network file system, or with many ranks.

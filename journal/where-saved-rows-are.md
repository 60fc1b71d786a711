# Where an output's saved rows are, and who may move them

Models found 52 ways to lose or garble a library job's outputs in 0.5.0, and eight to show them to other users. Four earlier looks had each closed the cases at hand.
So this time a model wrote the rules down first, and then made both kinds of output keep them by the same code. The two kinds are those of `kedge_output_path` and of `kedge run --output`.

## The rules
1. **Saved rows are in two files.** They are the run's file and its spare, whose name no program is given. A spare goes only when a later run's spare or a cut has its bytes, or a checkpoint without the output is saved. (`spare.c`)
2. **A restore gives exactly the marked rows, or fails.** It tries every version: what each of the two names leads to, each earlier run's file, and each spare. A missing file proves nothing. (`versions.c`)
3. **No file loses its last name until another has its bytes,** and no such step rests on what a cache says of a name. (`versions.c`, `moor.c`, `aside.c`)
4. **A checkpoint counts only rows that it can answer for.** None may wait in a buffer or go to another file, and all are synced. A job ends with 0 only if its last rows have joined the rest. (`flush.c`, `feed.c`, `survey.c`)
5. **Nothing beside an output is more open than the output.** Kedge believes nothing there that is another user's. (`access.c`)
6. **A resumed run knows what an unbroken one does.** Each checkpoint holds the marks of the outputs that the job has finished. (`finished.c`, `fill.c`)
7. **Only an output's own job moves it.** Its stamp names the store and the epoch. Whatever has another stamp, or none, is changed only on the store's word, and only if the job itself names it. (`stamp.c`)

`TestSavedRowsOutliveAnyMeddlingWithTheirName` tries rules 1 to 4 on both kinds, with seeded moves, deletions, replacements, second runs and thawed ranks.

## A missing file
A missing file used to mean "the user has moved it away, so begin a new one". A deleting start-up routine, a model's own archiving, a missing mount and a stale cache all look the same.

| Way | Why not |
|---|---|
| Begin empty, but keep the spare as a cut | No byte is lost, but the job still ends with 0 and a wrong file. A model that archives the month would overwrite the good copy. |
| Take a deleted spare for the user's word | `rm -rf out` and a missing mount take the spare too. |
| A flag or a variable | It would stay in the job's script, and so excuse every later loss. |
| **Use the spare, or fail until the user makes `NAME.kedge-anew`** | That file lies in the real directory, serves one output, and is deleted by the run that heeds it. |

A user who moves a finished output away, as the manual of 0.5.0 allowed, now gets the saved rows back at the start of the new file. The changelog gives the step.
Both copies lie in one directory, so a start-up that deletes the directory still destroys them, and the job then fails. A copy in the store would survive that, but [a rank cannot read a store in a bucket](outputs-former-files.md).

## Names in a cache
Only a missing name was checked with the server. The kernel's source shows that NFS and FUSE look any name up anew for an exclusive create (`LOOKUP_EXCL`), so `mkdir` now comes before the `lstat`. That mended MooseFS.
The guess that it would mend GlusterFS was wrong: the script still failed, most likely since that client has a cache of its own behind the kernel's. So `kedge run` no longer deletes what has the name. It renames the hidden file over it, which the server refuses if there is none.

## A launch's own file
A rank notes the inode of its file of `--output` at the restore, and fails any checkpoint at which the name has another. An inode's number can be used again, so it also checks that `kedge run` has not deleted the feed's note.
To accept a resumed rank that has written no row yet opened a new hole at once, which `output-emptied-by-cached-name.sh` caught: the rank was writing, but to an earlier file that its node remembered. A restore now refuses a rank that holds such a file.

## Buffers that Kedge cannot reach
An `ofstream` that has written nothing looks just like a C stream that has had no row. To refuse both wherever the C++ library is loaded would stop C programs that have it only for their MPI.
So the rank looks whether any loaded object names a file stream among its symbols. To trust every resumed run [lost rows](bugs/relaunch-accepts-refused-ofstream.md), and so did trust in a job that had been seen to write through C's. So the rank [looks for the object](bugs/later-ofstream-passes-for-c-stream.md) that would own the stream.
Under LLVM's library every stream is in doubt, and needs `kedge_output_flushed`.

gfortran's garbled file was first thought to be too long, and a check for equal lengths was built. It did not help. A trace showed that after `ENOSPC` the library drops its buffer and seeks past the gap, so the length was exactly right (38,893 bytes), with about 4,100 zeros inside.
The clerk now looks for such a run in a formatted unit's new bytes. [An unformatted unit](bugs/unformatted-brief-full-disk.md) may hold zeros, so there it looks for a hole.

## Finished outputs
| Where their marks could lie | Why not |
|---|---|
| A region each, as for live outputs | Monthly files on 100 ranks would pass the atlas's 4,096 arrays in the fourth year, and bind the job to its layout. |
| Beside the file | That cannot tell which branch of a rollback finished it. |
| **One region for each rank** | It adds one array for each rank that has withdrawn an output. On fewer ranks, each takes over some of the others' lists. |

A finished file is the user's, to compress, move or edit. So a restore brings it back only if Kedge's list of cuts has changed since and the file lacks its rows, or if a later run has left it as a link.
The mark is taken again at the next checkpoint call, since other ranks may have added to the file after this one left. Only the first MiB of a finished file's last rows is summed in full.

The first version let each run look for itself whether a finished file was still there when it was named again. But a lost run may have begun a new file at that name, or archived the old one, and `output_finished_test.go` showed both going wrong. So the first run notes what it found in `NAME.kedge-marks`, and later ones do as it did.

An output that only lost work has written is in no checkpoint, so no rank can know of it. `kedge run` has it on its roll, but cannot tell it from a finished one by that.
So the stamp has the ID of a checkpoint that was saved before the output began. If the launch has restored that one or an older one, and has not named the output, its rows become a cut. Without `kedge run`, or without attributes, they stay.

## Whose output it is
The agent gives the ranks a hash of the store's identity. The store's path would not do, since a moved job's neighbour may have a store at the old path.
A copy of a store has the same identity, so a job there can still take such a neighbour's file, and rule 4 then costs the neighbour a launch. The same goes for a second `kedge run` of one job.

## Rights
A spare that followed its output's rights would miss a `chmod` between two runs, so it is always 0600. An output that comes back from its spare alone is 0600 too.
A run's directory is closed until its file has its rights, or another user could open the empty file and read on later.

## Cost
All but Python's are reasoned, and were not measured.

- A file of `--output` is stored once more, and each restore copies it once more. `kedge run` reads the last launch's part twice at its end.
- Each checkpoint writes and frees one block beside each output, and reads a formatted unit's new rows. Both are outside the pause.
- Python searches its objects again when an output may have gained a wrapper. With three million objects that took 0.18 to 0.20 s of CPU in three tries, on a busy machine. To search at every save [was a mistake](bugs/python-searches-heap-at-each-save.md).
- A checkpoint grows by about 64 bytes and a path for each finished output, and a restore looks each one up.
- An output with no stamp, or another store's, makes a restore wait while the store is down.
- Each sure look at a name costs the server one more call.

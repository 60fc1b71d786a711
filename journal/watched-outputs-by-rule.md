# Watched outputs get the library's protections

Release 0.6.0 judged a watched program's outputs after the fact. It copied a file once it had seen it packed, compared bytes to tell a repeated row from a note,
read a line's next word to tell a legend from a row, and counted records to find a stray rank's. A model that tested it broke each of these, always with status 0.
This entry has the five rules that replace them. It supersedes the choice in [the earlier one](watched-outputs-on-trial.md), which kept a spare only after a restore.

## Always keep a spare

`packed-as-node-is-lost` showed that a copy made after the packing is too late: the three saved rows were in no file.

| Option | Result |
|---|---|
| Copy the whole output over one spare at each commit | This was the prototype. It fixed the script, but a save then copies the whole history. It also replaces the spare that the checkpoint counts before the next commit has succeeded, which loses a month if the name has a new file by then. |
| A hard link | `gzip` refuses a file that has one, and truncation empties both names. |
| Extend one spare for each *file*, and end it after the first commit that does not count it | Chosen. |

The spare is extended when the set is marked, and not at its commit. A set may be held for an interval between the two, and the commit is collective, so one node could not object there.

The plan was to delete the empty signs of moved outputs with no replacement. That is wrong: after a rollback past a packed month, the spare is gone, the file would begin anew, and the model would pack two rows over the month.
So each output has a directory of spares, which outlasts them and is the sign. The directory is private, so a spare can carry its output's rights and come back with them.

"Always" has one exception. After an exit with 0, the spares of the outputs that are in place are deleted, and the next launch makes them before the program starts.
No program runs in between. Otherwise a finished job would keep a hidden double of its results for ever, and a log that its user had archived would come back.

The watcher still holds each output open, and copies one that leaves before its *first* set is marked. No spare can exist yet for those rows.

Looking for the same fault elsewhere found three more:

- A job with no checkpoint lost the rows that it began with in the same way (`packed-before-first-save`). It now gets spares at its start.
- If the departed file cannot be read, as on NFS after another node has deleted it, the set was saved without it. Now it is not saved. This was tested with a descriptor that cannot read, and not on NFS.
- On MooseFS with cached names, the first node took a packed output to be in place, and put nothing back (`cached-name-meets-hidden-output`). It now asks the server first.

`TestSavedRowsOutliveAMoveAtAnyStageOfASave` kills a real watcher between any two stages of a save while its program rotates a log, and `TestTheSparesAreNeeded` shows that it can fail.

**What remains.** A file that comes and goes between two listings is never seen. A spare goes once a later set is *saved*, so a restore that falls back to an older durable checkpoint may be refused until the month is unpacked, as in 0.6.0.

## A finished file needs no later record

With a file for each month, 0.6.0 saved nothing after step 3 of 21, since January never gets a later record.

The plan was "a file that no process holds open has no buffer". That alone would have lost rows which 0.6.0 kept. A rank that dies closes its file without flushing it.
A program that gathers rows in a list has its file closed nearly always, and the model in `program_test.go` does just that.
So a file must also have a successor: one of the same pattern and rank that begins where it ends, and that has a later record. Two probes' files overlap, so neither is ever finished.
That guess was wrong for a file that is written in batches, so [the names must now be alike too](bugs/batched-output-called-finished.md).

The successor's later record also shows that the program is past the point from which it would resume. So a packing that follows the marks is always done again, and it is right to put the file back.

## An unclear line

`2. Oslo 8` is a row to Fortran, and `2. energy` is a legend. Three rules were weighed:

| Rule | Why not |
|---|---|
| Such a line is never a record, and one at the cut stops the job | A right program would be stopped in its second month, when a set first falls just before a whole time. |
| It is a record after the *file's* first | A model that prints its legend at each start would be refused at its first resume. |
| It is a record after the *launch's* first | Chosen. Before that, and where a restore reads several launches' rows, one that the cut depends on is an objection or an error. A lower label after it shows that it was no record. |

## A repeated time

A rounded row that comes again and a note at a resume write the same labels in the same order, so the user is asked.

`cut` could have cut the set's own record at every restore, with no second launch. But one flag covers all outputs, and a second output that does not repeat its row would lose it.
So `cut` acts only where a launch has written the time again, and costs one more launch for each failure, as the comparison of bytes did.

The outputs were judged before they were searched. A buffer that was flushed between the two could have put the second record into a checkpoint, so they are now judged last.

## Hiding the name

No inspection of lines tells a thawed rank's from the live one's, so the name itself must fail on the old node. An earlier account rejected a link through `/dev/shm`, since no login node can read it and a crash leaves it dangling. Both are true, and are the price.

The estimate was 40 lines. It took about 300, nearly all for getting the name back:

| Event | What happens |
|---|---|
| The launch ends | `kedge run` renames each file over its link. |
| `kedge run` is killed | The first and last watchers do. In Slurm, srun got SIGTERM and killed them first in 4 of 6 tries, which the coupled model's test found. Their srun now gets no signal, and 6 of 6 passed. |
| Everything is killed at once | The next launch does. Until then the rows are in `kedge-live-ID`, which is not a hidden name, so that `cp -r *` takes it along. |
| The launch ends in the middle of hiding | The first version had one waiting link for all outputs, which the hider could rename over a file that had just come back. Each now has its own, and whoever comes first moves it. |
| The program renames the link | The file takes the link's new name. |
| It packs, deletes or archives the link | Those cannot be told apart, so the file stays. The link leads through a second one beside the outputs, which is then pointed at the file, so an archived link stays readable. |

No design can bring the name back with nothing running: a path can depend on what a node has, but not on what it lacks. Finished months are not hidden, so that most of a long history stays readable.

**What it costs a user.** At 2,048 nodes the first loss comes within hours, so the current outputs are links for most of the job. Plain `gzip` refuses a link, `tar` without `-h` archives only the link, and a month that is moved to another directory arrives as a link.

**What remains.** An output that the launch begins has no link. Falling labels still end the launch, but with the counting gone, one stray record with the newest label passes there, which 0.6.0 often caught.
A rank that wakes between two launches and keeps the file open is shut out only if that restore copies the file, as it does straight after a loss. While a link dangles, another user could make its name in the `/dev/shm` of a login node; Kedge itself never follows it.

## Trials

Programs in gfortran (a buffered unit for each month, times such as `2.`), C (a buffered stream that is renamed each month) and Python (an open for each row, and `gzip -f`) each ran four times, with up to seven random kills of the rank, its node, `kedge run`, or all of its processes.
Eleven ended with the files of an unbroken run, after 74 restores, of which 69 hid the names. One was killed whole before its first save, and was refused for its restart files.

A log was also written in 60 other spellings, such as with CRLF, a byte order mark, quotes, a title or a decimal comma, by a model that crashed once. No row was lost or repeated. A decimal comma and swapped columns were refused.
With quotes or bare carriage returns the mark matches nothing, so no set was saved before the exit. Thirteen spellings changed the text by which the test's own model finds its rows, and show nothing.

The fault suite's scenarios `watch` and `watch-prunes` had no violation in 48 failures of nodes. Its nodes share one `/dev/shm`, so it exercises the links but cannot show that they keep a rank out.

## Costs

`test/measure/watched-outputs.sh` has ten outputs on one ext4, to which each set adds 32 MiB. These are three alternating runs of each version, on a machine of 32 cores that ran nothing else.

| | 0.6.0 | Now |
|---|---|---|
| The first launch | 0.13, 0.10, 0.12 s | 0.13, 0.13, 0.13 s |
| A later save, until it is listed (two in each run) | 0.21, 0.18, 0.19, 0.08, 0.18, 0.18 s | 0.22, 0.21, 0.19, 0.22, 0.22, 0.20 s |
| The relaunch after a crash, with 96 MiB of rows | 0.75, 0.73, 0.75 s | 0.76, 0.76, 0.76 s |
| The same after a lost node | 0.76, 0.72, 0.82 s | 0.78, 0.82, 0.72 s |
| An open to append, after that | 13.9, 8.7, 9.0 µs | 10.5, 10.8, 10.2 µs |

A save pays one more copy and sync of its new rows, here about 0.03 s, during which the program runs on. A restore copies all saved rows once, as before, and a first launch now copies those that it finds.
Hiding adds three changes of names for each unfinished output. None of this was timed on a parallel file system.

The package has 7,515 lines without its tests, and had 6,992. These five rules and the fixes that followed add more than they delete, so the aim of a smaller package was missed.

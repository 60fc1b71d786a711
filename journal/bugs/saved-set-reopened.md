# Four ways to break a contract

A model tried four known weaknesses with small programs. Each gave a wrong result, and each breaks a rule of the manual.

| The program | Can Kedge tell it from a right one? | Now |
|---|---|---|
| Fills in a watched set after that was saved | Yes: the same file has other bytes. | Refused: `saved-set-reopened.sh` |
| Rounds the only record near a set to that set's label | No: the files are those of a right program. | A rehearsal says BAD RESTART. |
| Never flushes an `ofstream` on the path from `kedge_output_path` | No: the stream's `FILE` does not lead to its buffer. To refuse every `ofstream` would stop those that flush. It lost 10 rows of 20. | The same; with the flush it says EXACT. |
| Loads into `part = u[mask]` in Python | No: a right program goes on with `u[mask] = part`. | The same |

**The first is closed** by a hash of each slice, taken as it is staged. Each later look at the sets stats those files, and reads one again only if its time has changed, since users may touch old sets against a purge.
A shorter file, or another inode, counts for nothing: a program may empty a set that it has done with.

To compare at the restore instead would also cover a crash before the next set is begun. But there a changed file looks like a damaged one, which the restore exists to mend.
So that gap stays, for the first interval of such a program. The checkpoint stays too, and the refusal says to roll back or reset.

**Another rank's stream.** While the rule on printing was tested, a second rank appended to rank 0's file of `--output` unnoticed, since its rows stayed in its buffer. And an idle rank was refused if its `fopen` had found the file's end past 0.
Both came from judging by the offset. A C stream now says itself whether it has been written to: `second-rank-opens-output.sh`. An idle Fortran unit that is opened at the end of a file with rows is still refused.

**Rehearsals.** `test/rehearse/mistakes_test.go` checks that a rehearsal exposes the rounded record, the `ofstream` and the Python copy.
In one run, a rehearsal also refused a program that changes its first saved set, since the unbroken run goes on to the next. A loop that reads what `kedge run` prints was not rehearsed.

**Since then,** every set without `--done` or a check of its contents [waits for two later ones](../committing-a-set-late.md), and nothing follows the order of opens and closes. The script has the same trigger.

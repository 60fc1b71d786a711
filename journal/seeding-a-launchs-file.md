# A resumed launch finds its saved rows

Many programs write a header whenever their table is missing or empty. Each launch gets a new file of `--output`, so that header came again at each resume, with status 0.
Release 0.6.0 answered with [a primer](priming-a-launchs-file.md): the output's first line, if it looked like a header, written at the restore. It had two faults that no better guess could mend.

- It had to recognise a header, and missed [a binary one](bugs/binary-header-comes-twice.md) and [one with no row under it](bugs/rowless-header-comes-twice.md).
- It came after the program [had looked](bugs/header-decided-at-start-comes-twice.md).

## The rule
The program sees the file that an unbroken run would have. `client/c/outputs/seed.c` has all of it.

1. If the job has a checkpoint with outputs, `kedge run` copies each spare to the output's name before the launch. That copy is the *seed*.
2. The restore makes the file match the checkpoint, if it is still the seed or the program has emptied it. It then puts each descriptor at the file's end.
3. If the seed had rows and the checkpoint has none, or the reverse, the program may have decided wrongly. The restore fails, and the job is relaunched once.
4. If the program rewrites the file after its restore, nothing tells its new rows from saved ones that it has copied. The rank makes `NAME.kedge-bare`, which turns steps 1 and 2 off, and the job is relaunched once.

Kedge never looks at what the bytes mean. Neither relaunch counts as a crash, and `--no-retry` does not prevent it. In 0.6.0 it did, but a rehearsal gives that flag, and would have called a right program's restart bad.

## What the first prototype lacked
A model built it, and 97 of 109 related scripts passed. These were found by reading it, and each now has a test.

| Fault | Now |
|---|---|
| After `kedge reset` it still seeded, and a launch that restores nothing adds its whole file to the output. | Only a job with a checkpoint is seeded, and step 3 covers a reset that comes in between. |
| A seed could be longer than the checkpoint, since the spare is extended before each commit and at the job's end. A program that writes records by number would write over that tail with the same bytes, unseen, and the output would lack them. | Step 2 cuts the seed back. |
| An empty seed with a checkpoint that has rows, as after a roll forward, gave a second header. | Step 3 goes both ways. |
| The seed's length was an extended attribute. NFSv3 has none, and a program can replace the file. | It is a link beside the output. |
| A line that the program appended before its restore was kept together with the whole seed, so each launch left one more copy, and `kedge run` held it in memory. | A cut begins where the saved rows end. |
| Any unused seed stayed for the next launch, where a rank of a lost node could still have it open. | It stays only if a rank has asked for that launch. |
| It called gfortran's library by name, so it would not link with flang. | See below. |
| The page was read with `process_vm_readv`, which some containers forbid. That would have passed for a truncation. | It is read through a pipe. |

## Seeing a rewrite
[The first attempt](bugs/header-for-empty-file-comes-twice.md), before the primer, [lost rows](bugs/equal-rows-pass-for-seed.md) that equalled the saved ones. The rank now maps the file's last page privately, and writes a random word to it. The kernel drops such a page when the file is cut below it, whatever is written afterwards.

That misses a write over the same bytes with no truncation, and a truncation within the last page. A Fortran `OPEN` with no `POSITION` does either. Then the file has changed and has not grown, which its time shows. `equal-rows-overwrite-seed.sh` has both.

One case is left: the program writes from the start, repeats every saved byte, and adds more, all before its first checkpoint call. So the saved rows must be fewer than one interval's. [A trial](bugs/equal-rows-outgrow-seed.md) now shows that. These were weighed for it, and not built.

| Way | Why not |
|---|---|
| Keep a private page past the file's end | To shorten the file again drops it. |
| Hear the truncation through inotify or fanotify | Both report it as they do a write. |
| Ask the unit how it was opened | gfortran forgets that at the first write. |
| Put a mark into the seed, as the primer's space was | A program that reads its rows back, or counts them, would be misled. |

## Fortran units
A unit keeps its own position and length. A probe changed the file under a unit of each access and form, with gfortran 12 and flang 19, and compared the result with an unbroken file.

| Unit | What moves it |
|---|---|
| Unformatted stream | An empty write with `POS=`, and `ENDFILE`. |
| Formatted stream | The last byte is written again with `POS=`. An empty write would add a newline. |
| Sequential, gfortran | `FSEEK`, `ENDFILE` and `BACKSPACE`. Without `ENDFILE`, `INQUIRE` still gives the old size. |
| Sequential, flang | It has no `FSEEK`, but opens the file anew if `OPEN` spells its name in another way. |

`TestUnitsThatAreOpenAtTheLoadGoOnFromTheSavedRows` tries all 14 with both compilers.

## Other designs

| Way | Why not |
|---|---|
| Relaunch whenever the seed is not exactly the checkpoint's | It needs no change under an open file. But every job that writes a row after its last checkpoint would start twice at each resume. |
| Reuse the last launch's file as the seed | It saves a copy, but a rank of a lost node may have it open. |
| Stop seeding a program that has been seen to empty the file | It may have looked first. |
| Try `NAME.kedge-bare` after any failure, as 0.6.0 did | That took up to three relaunches, and needed a guess at a header to undo a wrong suspicion. |

## What it gives up
A program that insists on a new file now fails at its first resume. `kedge run` then prints the `touch` command that makes `NAME.kedge-bare`. No earlier launch can tell, since the first has no seed. A job for which 0.6.0 has made that file keeps it.

With `NAME.kedge-bare`, a header that is written after the restore comes again at each launch. The message that announces the file says so. That also befalls a program which trims its table after the restore, and writes a header only if the table is empty. To tell it from one that writes equal rows would take a second trial launch. `TestATableMustNotBeRewrittenAfterTheLoad` shows that a rehearsal finds it.

[What the rules for outputs cost](what-the-rules-for-outputs-cost.md) has the figures.

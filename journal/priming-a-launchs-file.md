# Priming a launch's file of --output

This describes release 0.6.0. [A seed](seeding-a-launchs-file.md) has since taken the primer's place.

Many programs write a header whenever their table is missing or empty. Each launch's file of `--output` began empty, so the header came again at each resume, with status 0. Four scripts showed that, in Python, C and Fortran.

## The rule
After a restore's verdict, a launch's file that is missing or empty gets a *primer*: the output's first line, with a space added at its end. It counts as written before the restore, so it never joins the output. `primer.c` had all of it.

The space is what [the first fix](bugs/header-for-empty-file-comes-twice.md) lacked. That one gave the file all the saved rows, and could not tell them from equal rows that a program wrote after emptying the file. A file that begins with the primer has it from Kedge, even if the program has copied it. One that does not was begun anew, and all its bytes are rows. That needs no help from the file system, and holds after the rank has exited.

Only a first line that may be a header is given. It is text, does not begin with a number, differs from the second line in more than numbers, and does not come again among the rows. [A numbered list or a ruler](bugs/numbered-header-comes-twice.md) above rows of numbers passes too. That is a guess, but it decides only whether the file is primed, and never whether a byte is a row. It leaves plain tables of numbers and most trajectories as they were.

| Another way | Why not |
|---|---|
| Drop a first line that equals the output's | Each frame of a trajectory begins alike, and so may a row. |
| Give all the rows, and hear of a truncation through a private mapping | The sign goes with the rank. A program that trims its table in place truncates it too. Each restore would copy the output once more. |
| Prime before the launch | That would serve a Fortran unit with no help, but stop every program that starts with `status='new'`. |
| Prime only after a launch has repeated the line | Each such job would fail once with no fault, and so would one with a single saved frame. |
| Move only the descriptors' offsets | That serves `ftell`, but not `stat` or `INQUIRE`. |

A Fortran unit keeps its own length, so the binding writes the primer through the unit. A C stream or Python file that does not append is [moved past it](bugs/updated-file-repeats-header.md). Any other such descriptor would write over it, and gets none.

## Programs that cannot bear a primer
Release 0.5.0 said that each launch gets a new file, so such programs must go on working. `NAME.kedge-bare` ends the priming of one output.

- One that opens its file after the restore with `"x"` or `status='new'`, or that expects rows below any header, fails. If a rank exits with an error before its first row and its first checkpoint call, it makes that name as a link. The error may have had another cause, so an unprimed launch that then writes the header is refused before it saves, and the next is primed. If that fails in the same way, the name becomes a plain file.
- One that replaces the primer with its own header may do so at every start, or only because it found a file to trim. That launch is refused, and the name is made as a plain file. The same goes for a file that has the primer's length and other bytes, since a short row may have been written over it.

The first idea was to have `kedge run` suspect the primer after any launch that left no row. But a kill, a second kill before the next save, and the refusal that follows are three failures in a row, at which a job gives up. So a signal does not count. A program that ends by `abort` or `MPI_Abort` because its file exists needs the user to make the name.

`test/privileged/outputs/primer-costs-no-row.sh` tries ten habits, each with and without a save after the resume. It caught one mistake: an unprimed launch did not note that for `kedge run`, so a second header passed if no save followed.

## Telling kedge run
A rank that changes `NAME.kedge-bare` leaves the link `.kedge-lesson-HASH` beside the job's first output, with its launch's number. `kedge run` reads that one name at each poll. The launch's failure is then no crash, though it counts as a lost node's does, which bounds any loop. If its rows are refused, it is ended and relaunched, even if it has exited with 0. `--no-retry` still holds.

These were weighed, and not built.

| Another way | Why not |
|---|---|
| Hear by fanotify whether the program has read the primer | Kedge's own reads come from the same process. Old kernels, and a launch that is judged after its end, would still need the refusal. |
| Have the rank exit | Promise 10 forbids it. |
| End the launch at a mere suspicion too | A script may let one of its programs fail on purpose. |

## Cost
These are reasoned. A restore reads each such output once more, and syncs one line. A program of either kind above loses one launch, up to its first save, once for each output. One that also writes a title at each launch [loses three](bugs/new-titled-file-stops-job.md).

## What remains
[A header that does not look like one](bugs/binary-header-comes-twice.md) still comes again.

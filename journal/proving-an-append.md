# A program that opens its output late must prove that it appends

A resumed launch finds [its saved rows](seeding-a-launchs-file.md) in a file of `--output`. If the program opens that file after its restore, writes the same bytes from the start, and then more, the file looks as if it had appended.
[The first trial](bugs/equal-rows-outgrow-seed.md) was held only when four guesses agreed: the rows repeated or were few, nothing had read the file, the program had Fortran or still had the file open, and a checkpoint followed.
A model that tested it found a program behind each of the last three, and the first was a known issue. All lost rows with status 0, and release 0.6.0 was right.

## The rule
The first growth of such a file needs a proof, and the rows' contents no longer count. `client/c/outputs/trial.c` has it.

| Proof | What it costs |
|---|---|
| The descriptor has `O_APPEND`, or the unit has direct access. | Nothing |
| Since its restore, the process has written fewer bytes to all its files than this one has, by `/proc/self/io`. To rewrite it would take them all. | One read of that file |
| A trial: the launch is repeated with one bit of the seed masked, and the mask outlasts the first new row. | One launch up to that row's checkpoint, once in the output's life. It is two if the file is read, or the file system records no reads. |

`kedge_close` flushes and judges as a checkpoint does. After an exit with 0, `kedge run` judges what came later, from the feed's note. It has only the trial.

## Programs that read their rows back
They used to be exempt, since they would meet the mask. Two changes let them through.

- The mask was four bytes of noise, and is now the low bit of a line's last digit, so a parser does not fail on it. In a binary file it lies past the first record's marker.
- No call saves while a mask may have been read. The old trial did save if the file had not grown yet. To relaunch there would loop for ever with a model that saves as soon as it has restored. So the link that orders the trial counts the calls to let pass before the mask is made.

A program that checks its saved rows bit by bit, and has neither of the first two proofs, can still fail on trial. The job then gives up with nothing lost, and the log has the `touch` command that spares it.

## Other ways
These were weighed, and not built.

| Way | Why not |
|---|---|
| Mask at every first resume, with no launch before it | It would cost a right program nothing where reads are recorded. But every late opener would be shown a wrong bit, even with `O_APPEND`, and would pay a launch on Lustre or NFS. |
| Keep the test for rows that repeat, and drop only the other guesses | A count that begins again in each launch passes it. `late-opener-proves-its-append.sh` has that. |
| Take a crash on trial for the sign of a reader, and so of an append | It is one more guess, and a silent one. |
| Hear where the write went, by inotify or fanotify | Neither gives an offset. |

## What went wrong on the way
I expected many scripts to depend on their number of launches. With the count of bytes switched off, so that every late opener without `O_APPEND` was tried, all 97 short scripts that give `--output` to a library job passed.

The count at first cleared no small file. Kedge read its private pages through a pipe, and those 16 bytes outweighed a seed of six. It now uses a socket, which the kernel does not count.

`kedge run` at first took the mask off the wrong file, so a right program whose rows all came after `kedge_close` failed at its end. My script had only a rewriter there. A model found that, as a tester.

The old trial opened the file by its public name with `O_NOFOLLOW`, which fails once the file is [shielded](../client/c/outputs/shield.c). That was found by reading.

## An independent trial
A model that had not written the change ran 274 jobs of gfortran, C++ and Python, with 24 habits, and compared each with an unbroken run. None was wrong, and every one that appends was right. Fifteen that write from the file's start only after `kedge_close` were refused, with their rows in a cut. It did not try a trial that meets a time limit or a lost node.

## What it gives up
A Fortran model that appends, and writes more in one interval than its output holds, now loses one interval at its first resume, whatever its rows are. `touch NAME.kedge-appends` avoids that.

# Observing what a program does to its files

A model that [tested the rules for files](breaking-the-rules-for-files.md) left eight bugs open. In each, two programs leave the same files and need opposite treatment.
No look at the bytes can tell them apart, so each fix here takes a new observation: what the kernel has recorded, or what the program does next.
Five scripts now pass unchanged, and the fixes of two more were taken back. The eighth ends with 70 and not with 0. All runs were on one machine with ext4, and none on a network file system. Ways that a table does not call chosen were weighed, and not built.

## A file that ends at a set went back on trial

This was built, and taken out again, and [its bug](bugs/fixed-name-packed-after-its-last-set.md) was later fixed by the opposite trial. A trial needs the program to show which kind it is, and one whose next month has no record never does. A later set could have been a further sign, which was not tried. The rule for numbered names is back. The rest of this section describes the trial.

One program packs its month at the step after the set, and does so again when it resumes. Another packs it in the set's own step, and does not.
The restore puts the month back, and the record also has the mark of whatever took its name. If the program adds a later record to the month, a sign is left beside the spares, and the next launch takes the other mark.

| Way | Result |
|---|---|
| A flag that says which program it is | It stops the second program for a person. |
| Delete the spare as the sign of a failed trial | A spare that has merely been released would then pass for that sign, and the first program would pack an empty file. |
| One sign for each output | It saves later trials, but one odd month would then lose another silently. |
| One sign for each mark | Chosen. The second program pays one launch at each resume from a month's end. |

This replaces the rule for numbered names. The first version also tried a month whose successor already had rows from before the set, when the two times fell in one tick. `TestSavedRowsOutliveAMoveAtAnyStageOfASave` found that.

The first version also ended the launch at the first failed trial, so five outputs cost five launches and the job gave up (`many-months-on-trial`). It now ends at the next save, when all have been judged.

Twelve Python models were then killed at random moments. They moved their month before the set, in its step or in the next, under a fixed or a numbered name, by a rename or a copy. All had the months of an unbroken run, after 86 resumes, of which 7 followed a failed trial.

The price is that such a set needs its month's spare, as one in the middle of a month always did. Once a later set is saved, a rollback to it asks for the file.

## The order of names, from inotify

The plan was to refuse every set that was listed when an unseen output left. That would never save a model which writes and packs a small file at each step. The queue has the order, so only a set that began during the file's life is refused.
A node that cannot listen says so and goes on, as before. An overflow needs 16,384 events while the watcher stands still, and is not noticed.

## Old ranks

| Way | Result |
|---|---|
| A working directory for each launch | The first launch would need one too, since it is the one that freezes. Every input would be a link, and absolute names would escape. |
| Move the directory's entries into a new directory of the same name | The job's script and the user's shell would be left in the old one, the store often lies inside, and it fails for a home or a mount point. |
| A hard link to each finished month | `gzip` refuses such a file. |
| Notice a repeated label, or a month that has been replaced | Chosen. Both go back to the checkpoint, and neither is a fence. |

A rename needs only the directory, and a user cannot take that from another machine's process. So a rank that wakes after a further relaunch can still replace a month.

## Plain gzip

A name cannot be a plain file on the live nodes and unreachable on a lost one. `GZIP=-f` is refused by gzip, and a wrapper in `PATH` would miss absolute names and other packers.
So the last try goes without hiding, whatever made the others fail. It does hide after a death by a signal. Only falling labels guard that launch.
The first version counted the failures itself, and began again at each new node. The script then failed once the supervisor had learnt to evict a node whose ranks die first twice. The supervisor now says which try is the last. It may still blame a sound node for gzip's failures.
To remember that it helped would save two launches each month, but one flaky crash would then end the hiding for good.

## A rewritten file of `--output`

The bare launch exists because a rewritten file may hold copies of saved rows. But a copy needs a read, and the access time records one, even before the program has opened Kedge.
The seed's time is set back, Kedge reads with `O_NOATIME`, and it finally reads once without that flag, to see that the file system records reads at all. Any doubt leads to the bare launch, as before.
Some of Kedge's own reads were missed at first, which only made the file bare. All its reads of outputs are now quiet.

| Way | Why not |
|---|---|
| Begin a bare launch with an empty file | It passes the script, but not a model that asks for the size, and pandas fails on such a file. |
| Take a file with a new first line to be all new | A model that reads its rows and prints them in another format would get them twice. |
| Hear reads through inotify | It misses those before the program opens Kedge. |

For equal rows, a block that is reserved past the file's end would show gfortran's truncation within the last page. But an `ENDFILE` after an append drops it too, and would give a right program a second header.
The test for rows that repeat can make no right program's header come twice, and was chosen. It was [taken out again](bugs/equal-rows-outgrow-seed.md), since right programs need their saved rows for other things.

## A numbered probe

| Way | Why not |
|---|---|
| Take a pattern for a series only if its wildcard stands for the number alone | It passes the script, which says `*.txt`, and changes nothing for `probe.*.txt`. A monthly job with `*.txt` would stop saving. |
| Distrust a file whose rows were seen to come late | A model that writes each month in one piece would never save. |
| Pin the last checkpoint that took no file for finished, until a third file confirms the series | It holds a whole checkpoint for a month, and going back to it loses up to that month. |
| Stop when a finished file grows after a resume | Chosen. A right program with rare rows can be stopped too, and is told to give `--output-flushed`, without which 0.6.0 did not save it. |

## Size

The aim was to end below 6,992 lines in `watched` and 5,619 in the C outputs. It is missed: they have 7,849 and 5,741. The only code that a fix replaced was the rule for numbered months, about 40 lines.
[Two readings](trimming-the-watcher.md) had already found nothing that could go without a feature.

# A directory for each launch

## The problem

A watched rank on a lost node may wake, and [add a row](bugs/thawed-rank-adds-its-own-row.md) to a new output, or [rename a log](bugs/thawed-rank-renames-after-relaunch.md) over a finished month. Right programs leave the same files, so only a fence could help. An ordinary user cannot take a directory from a process on another machine, but can see to it that the live launch is in another one.

Two forms were built, tried on the real programs, and taken out again.

| | A directory beside the job's | A new directory under the same name |
|---|---|---|
| Commit | 23a1650c | 8b3318f2 |
| How | The sets and outputs move there, and all else is linked. What the launch makes moves back when it ends. | The job's directory is renamed, and its entries move into a new one. Both are undone when the launch ends. |
| When | At every launch, since the first is the one that freezes | Only after the loss of a node |
| The two scripts | Both passed. | Both passed. |

So the fence works. But each form broke right jobs.

| Form | Trial | Result |
|---|---|---|
| Beside | The script begins with `cd` to the job's directory, by its full name. | The job ended with 0, and nothing was saved. |
| Beside | It packs an input with `gzip`, or checks what `tar` has packed. | Status 70, since the input was a link. |
| Beside | It looks for a new result under the directory's full name. | Status 70. |
| Same name | Another process is in the job's directory, as a second job or a login shell is. | It could not read its input, and its result was moved aside as a stray's. |
| Same name | The parent directory is not the user's, as with a home or a scratch directory. | The rename is refused, as a plain `mv` by such a user showed. The first form needs that parent too. |

None of the first form's trials had a fault. The second harms only after a lost node, but it harms jobs that have nothing to do with Kedge.

## Why no other form would do

To the file system, a rank on a lost node and the user's other job in that directory are alike: each is a process of that user, with the same working directory. Whatever takes the directory from one takes it from the other. To set them apart, the rank must have had a directory of its own from its start, and that has another name, which is the first form. Neither form stops a rank that uses full names.

Links in the emptied directory would let the other job read its inputs. But its new files would still be in one directory and its next `srun` in the other, so that was not built.

## What protects a job

A site's scheduler that kills a lost node's processes before they run again closes the gap. So does naming each month's file by its date from the start, for the rename.

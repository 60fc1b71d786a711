# No check hastens a set, and none goes unsaved in silence

## The problem

Models found five faults in how 0.7.0 chose the sets to save. One [saved a torn set](bugs/checked-set-saved-torn.md). The others left whole sets unsaved: [the one before the last](bugs/month-before-last-never-saved.md), those of [melting ice](bugs/melting-ice-never-saved.md), those with [no iceberg](bugs/last-iceberg-ends-job.md), and those with [ever fewer files](bugs/fewer-files-never-saved.md).

## When a set is sure

| Option | Result |
|---|---|
| Trust a command, and no format | `test -s` would still be less safe than a size, and a user whose sizes vary has to give something. |
| Save early if no process has gone | A poll misses a short life, and a living program may still reopen the set. It was not built. |
| Wait for two later sets, whatever the check | Chosen. It removes a condition. |

A failure now loses 2.5 intervals on average with any check, where a format or a command lost 1.5. With a set every 10 minutes and a failure every 3 hours, that is 14% of the runtime in place of 8%. `--done` still gives 3%.
About 80 tests had waited for a set after one later one. Each now begins one more set, or waits for an earlier one.

## Fewer values

The first idea was to save any set that two later ones have followed, whatever its values. That is wrong for a program whose writer is a child process: it goes on after the child has died, as in `watch-netcdf-abandoned-file.sh`.

Melted ice and a dead writer leave the same file, but only the first lasts. So a set with fewer filled variables than the last is refused only if the next has more again. Two sets in a row can never be refused for that.
The count is of the whole set. To compare each tile would catch more, but some tile at the ice edge dips in nearly every set of a large model.
The set is copied before it is judged, since a program that keeps two sets deletes it as the next one is finished.

That rule was wrong in two ways, which a model found. [Ice that came back slowly](bugs/freezing-ice-ends-job.md) had every set refused, since each was compared with the checkpoint. And [a writer that died at every set](bugs/recordless-sets-push-out-whole.md) looked like ice that had melted.

| Option | Result |
|---|---|
| Refuse a set only if the next is back at the checkpoint's count | A dead writer in the melt season would pass. |
| Save any set with as many values as the one before it | The second of two torn sets would pass, though the next shows it. |
| Refuse the first dip, and after it only a set whose next has regained all | Chosen. A rising count costs one set, or two. |
| Refuse any smaller set with fewer values, as 0.7.0 did | That stops a model at its last iceberg. |
| Refuse a set in which no file has a record | One dead writer among many would pass. |
| Refuse a file with no record, if a record is larger than its header | Chosen at first, since a header takes over 30 bytes for each variable. But attributes make it as long as they like, so [small fields passed for a list](bugs/small-recordless-sets-saved.md). |
| Refuse a file with no record, if a variable has more in a record than a vector or a name | Chosen. It goes by the variables' shapes alone. |
| Refuse a variable that ends in the library's own fill value | Python masks cells with that value by default. |

No rule can tell the remaining cases apart, since the files are the same. So each fall [pins the checkpoint before it](bugs/unfilled-sets-push-out-whole.md), by the means that already pinned the start of a launch.

## Fewer files

Where ranks share a pattern, a later set with fewer files may lack a dead rank. The first version let three later labels of any size do, under a command. `watch-drift-without-rank-with-check.sh` then saved a torn set, because its living rank runs three sets ahead.
Now a later set with fewer files counts only if the command passes it. Without a command, such sets get an objection once three later ones have passed, and so end the job after a minute.

## Which sets are saved

To save every set, oldest first, would fall behind a fast program for ever, and each set would be purged before its turn. So the newest still comes first, after those that the store's rule names by their steps. At the exit, the rule's last few are named too, but [only the last](bugs/unmarked-set-saved-at-exit.md) can do without its `--done` file.
The rule is read from the store in the background, since no save may wait for the store. Until it is known, every set counts as named.

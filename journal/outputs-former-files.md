# Outputs: the files that a script may hold

A model that had not written [the rules for outputs](outputs-by-rule.md) closed their last wrong answer, and then reviewed them.

## A script out of sight
Without `kedge run`, a script that holds an output looks like a rank on a lost node. Its lines cannot be let into the output. But they need not vanish, as they did when the restore removed the old inode's last name.

| Way | Why not |
|---|---|
| Ask for a read lease, which fails if anyone can write | It would pass the script, which uses one kernel, and prove nothing on a shared file system. |
| Make the old inode the cut | A cut begins at its offset. To move the tail to the front races with the script, and late lines would lie in a file that a roll forward reads. |
| Make the old inode the spare | A thawed rank would write to the spare. |
| Keep the inode, and empty it | A line that comes between the look and the `ftruncate` is lost. |
| Keep it, and punch a hole at once | A `cp` that is under way would copy zeros. |
| **Link it into `NAME.kedge-old`, and let the next restore punch out what the output has too** | It costs one copy in all, and an inode and up to 64 KiB beyond the cut for each restore. No restore reads it. |

A file with a second link is never punched, since it may be a user's backup. Where holes cannot be punched, each restore costs a copy. A reader that spans two restores gets zeros.

The verdict of `script-begins-to-hold-output.sh` was "refused, or each step once and then the line". No design can meet that, so it is now "refused, or each step once, and the line is where the manual says".

The same loss was then found under `kedge run`, which sees only the scripts around it. A script that it starts makes a new file at the output's name, and a rank on another node deleted that. It is kept in the same way, and becomes a cut when `kedge run` ends.

## What the review found
[Three faults of the flush](bugs/buffers-of-other-languages.md). With ten million Python objects, a save paused as follows. These are single runs on a busy machine.

| The output is | Before | After |
|---|---|---|
| Held open: the first save, and later ones | 860 ms, 2 ms | 450 ms, 1 ms |
| Opened anew around each save | 630 to 830 ms | 2 ms, since the young objects are searched first |
| A descriptor with no Python file, at each save | 730 to 800 ms | 320 to 350 ms |

To remember that a descriptor has no file would miss a later `os.fdopen`, so the last row stays.

MITgcm then ran with `--output 'STDOUT.{rank:4}'`, and lost a node. Its 671 data files, and rank 0's 29,334 monitor lines, equalled those of an unbroken run. Its text fields were left out of the checkpoints.

## A file that is opened for each row
To the rank, such a model looks like `model | while read row; do echo $row >>file; done`.

| Way | Why not |
|---|---|
| The user declares it | That is `--output-flushed` again: a promise that can be false. |
| `kedge run` sees that no script holds the file | The loop does not hold it either. |
| **fanotify says that this very process closed the file** | Without privilege it needs Linux 5.13, and elsewhere the refusal stays. It was tried only on a local disk. |

Like an open stream, this shows that the rank writes the file, and not that nobody else does.

## The spare of a finished job
A finished job can be extended by hand, with a model that empties the file before it calls Kedge. `changed-to-empty-output.sh` does just that, so the spare goes only if the job has no checkpoint.
To move it into the store would give it the right lifetime. That saves no room, and a rank cannot read an S3 store, so it was not built.

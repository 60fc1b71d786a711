# What links one `kedge files` command to the next

Two faults had one cause: a directory does not say where its work began.

1. A script with no `restore` saved day 3 over day 9,000. The leader now refuses a run that restored nothing, but every
   `files save` is such a run.
2. A node died between the first round and its save. The relaunch found no checkpoint, and changed nothing. Rank 0 went on
   from day 30 and the spare from day 0, and the mixture became durable.

| Option | Why not |
|---|---|
| Always vouch for a save | Leaves the first fault. |
| Keep the last ID beside the socket, with the count of commands | Says nothing of which directory is saved. |
| Have the first restore commit the directories as step 0 | Also gives a spare its input. But "no checkpoint yet" is what scripts test, and a user who corrects the input and starts again would get the old one back. |
| Empty the directory when there is no checkpoint | Deletes input. |

Chosen: a note beside the directory. It names the checkpoint that the directory was restored from or saved as, and a save
vouches for itself only if that is the newest. With no checkpoint, it has a hash of what the directory first held. If that has
changed, the work is moved aside where that is certainly right: it began with no files, and this is a relaunch by the same
`kedge run`. Otherwise the command stops. The hash leaves out times, so a script may copy its input in at each launch.

It cannot see a script that empties the directory and starts again on the same nodes with no `restore`, or input that was put on
the nodes by hand and is missing on a spare before any rank has written.

Later fixes gave the note [a store and a launch](bugs/files-save-earlier-step.md), and [a list of files](start-note.md).

## What a restore must not replace

`restore --delete job` deleted `job/store`. Comparing with `--store` misses backups and other jobs. Names would refuse the many
programs that have `log/` and `checkpoints/`. So the old directory is walked, and a file that starts with one of Kedge's two
magic words stops the command. A save applies the same test, so that nothing is saved that could not be restored in place.

## Many ranks in one import

1,000 ranks opened at once ran out of 4,096 descriptors. They now open in batches of a sixteenth of the limit.

# The start note

Until a job of restart files has a checkpoint, nothing says which of its files are input and which a failed launch left. Both
`--watch` and `kedge files` therefore note what a directory held at the start, and `internal/launch/firststart` judges what has changed.

| Option | Why not |
|---|---|
| Trust the note only within one `kedge run` | This was 0.3.0. A stop or a requeue turns a stump into input. |
| Move aside all that is newer than the note | It takes the input that a user brings after a first try has failed. |
| Refuse whenever something has changed | A requeued job has nobody to ask. |
| Save the input as step 0 | A user who corrects the input would get the old one back. |

Chosen: a change belongs to whoever had the turn. Between two launches of one `kedge run`, that is the job. Otherwise the watcher's
touches of the note say until when the job lived. A file is the job's if its inode, and those of the directories between it and the note, last changed by then.
If only some of its times lie in the launch, the writer is unknown: it may be the job's after a `chmod`, or input that was written elsewhere and moved in.
If one file of a set is the job's, all are. Otherwise, if one file's writer is unknown, so is the set's.
A note that was made with other patterns may lack input, so by it no file is surely the job's.

A watcher that [knows](bugs/cut-off-rank-writes-input.md) the program to be gone from every node appends that to the note, and every later change is the user's. If nobody saw the end, the writer of any later change is unknown.
Up to 0.4.0 the next three seconds counted as the job's, and all after five minutes as the user's. Both were guesses, and the first [took a user's input](bugs/input-brought-just-after-death.md).

A requeued job has nobody to ask, but Slurm has a fact for it: a requeue sets the job's time of submission anew, once the last run has ended. So the same job's turn lasted until then.
To call everything the job's after a requeue would take the input that a user brings while the job is held. That time is in whole seconds and by the controller's clock, so it is as good as the site's clocks.
A new submission after an unseen death has no such fact. It stops if a whole set changed after the note's last second.

The note holds its last time as text. Its own modification time would move with any `touch` or copy.

`kedge files` has no process that lives as long as the launch, and 0.3.0 never touched its notes. There the writer is unknown too. With an unknown writer, the
command stops and names the way on. So it does when the job has changed or removed its own input, which no note can bring back.

The note is deleted once a set is saved. By promise 4, a job that has no checkpoint after that is one whose store the user has cleared,
so its files are input.

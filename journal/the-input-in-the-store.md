# A watched job's input, in the store

Testers, which were models, showed seven ways in which a job with no checkpoint started from the wrong files and ended with 0. Its only memory was
[a note in each directory](start-note.md). A spare lacks that, a script can delete it, the first save removed it, and each directory was judged alone.

| Option | Why not |
|---|---|
| Save the input as the first checkpoint | A user who corrects it would get the old one back. |
| Move the notes into the store whole | They tell the job's writes from the user's by each file system's own clock, once a second. The store has neither those clocks nor room for a write from every node. |
| Refuse whenever a note is missing | Every spare would end a job that has no input at all. |

Chosen: the store's file `.kedge-input` has the starting set's label and number of files, and the notes only say who made a change.

- A later launch of the same `kedge run` starts from that label, and moves later ones aside. If the set is not there, the job is refused.
- Another run must find the same set, unless a note shows that the user has brought files.
- A new input is judged like any set: by its ranks, its marker, its check, or the sizes of the set before it.
- `--start-from` is the user's word, and the way on from each of these refusals. It does nothing once the job has a checkpoint, so it can stay in a script.
  Deleting a file would have served for a directory, but not for a bucket.

When a note asks the user, the record is deleted, or it would refuse the answer too.

## Cost

A launch with no checkpoint reads the store once, and each such run writes it once, so it cannot begin while the store is away. It also sends up to five more orders to its watchers.
Neither was timed. A user who removes the input between runs, or goes on from the job's own sets after a reset, must now say so.

## Not closed

Other patterns begin a new record. [Input that the script brings](bugs/watch-input-during-launch.md) is known only by being read.

A job must now [declare its start](declaring-a-watched-start.md), which changed what `--start-from` overrules.

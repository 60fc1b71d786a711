# A cut-off rank's file passes for the user's input

Script: `cut-off-rank-writes-input.sh`. A model found it by reading.

**Cause.** The [start note](../start-note.md) said "ended" once the launcher had gone. Ranks outlive a launcher that is killed or cut off from them, and what they wrote later counted as the user's.

**Fix.** Each node's watcher must say that it has no process of the launch. If one does not within two seconds, the end counts as unseen, so a later file stops the next run with a way on.
That doubt passes from note to note, or a clean second launch would vouch for the first one's ranks. It does not where a job of one node starts on that node again, since its watcher ends what is left.
The next launch reads the note, so the watchers now confirm that they have ended it. A job that has a checkpoint has no note, and waits for none of this.

To keep the doubt in `kedge run` was simpler, but it would have been lost between two runs.

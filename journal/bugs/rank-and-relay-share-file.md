# A rank and a relay that write one output were accepted

Scripts: `rank-and-relay-share-file.sh` and `rank-and-far-relay-share-file.sh`. A model named this gap in [a review](../outputs-former-files.md).

**Cause.** An open stream shows that the rank writes the file, and not that nobody else does.

| Idea | Verdict |
|---|---|
| Compare the file's growth with the rank's offset | With `O_APPEND` the offset jumps over the others' rows. |
| Ask fanotify who has written | A relay that still holds all its rows has not written. |
| Refuse any other process that has the file open | That refuses a shell that redirects the rank and waits, and a model that opens the file on every rank. |
| **Refuse one that has a descriptor of its own, and belongs to no other rank** | `kcmp` tells a descriptor that the rank shares. A process that reads the rank's standard error is refused even so. |

**Closed.** The clerk looks through `/proc` after each call has returned and before its snapshot can be complete, until the run has saved. So the pause does not grow.
A rank cannot see `srun` on another node, so `kedge run` looks among its own descendants as soon as it hears of the run, and ends the job. A first checkpoint could beat that look, but the job is refused all the same.

**Open:** `rank-and-loop-share-file.sh`. Neither look sees a loop that opens the file for each line, or a relay that opens it later. Until it writes, it leaves no trace, and then it looks like a script that adds a line.
To refuse every rank whose standard output is a pipe would refuse all that `srun` starts.

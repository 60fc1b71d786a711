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

## Writers that no look can see

Neither look saw a loop that opens the file for each line, or a relay that opens it later: `rank-and-loop-share-file.sh`. A model sought one rule to replace the looks.

| Idea | Verdict |
|---|---|
| Refuse after any write by another process | That refuses a command that the rank runs and waits for, which prints through the rank's own descriptor. |
| Drop the looks | Only they see a relay that has written nothing yet, and only they work before Linux 5.13. |
| Listen on every rank | A node has 128 listeners, and ranks that open their files for each row cannot do without theirs. |
| Listen in `kedge run` | Without privilege, it cannot tell a rank from a loop. |
| Give the name to a decoy once the rank has the file open, and refuse if that grows | It would see other machines too, but a model may open its own file again. It was not built. |
| **Rank 0 listens from its restore on** | Another process that wrote the file and closed it is refused. One that only wrote it brings a new look. |

A refusal that comes after a save must be final. Otherwise each launch could save once before its loop wrote, lose that loop's lines, and count as progress. So the rank leaves a link that stops the next launch.

That left `loop-keeps-all-lines.sh`. A loop that has not yet written in this launch is like `| cat`. Nor does fanotify hear another machine: `loop-on-another-node.sh`.

**Closed** by [a rule on where ranks print](../where-ranks-print.md), which replaced both looks. `ways-to-print.sh` tries what it accepts and refuses.

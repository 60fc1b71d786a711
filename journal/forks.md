# A fork is the operator's choice

## The problem

The store log can be older than the nodes' records for two reasons. Somebody has put a backup back in order to undo later work, or the log alone is old, by
accident. The first calls for the store's checkpoint, and the second for the nodes'. Release 0.4.0 guessed from the leases and the names of directories (`follows`).
That guess had been refined three times, and `old-log-of-same-allocation` still lost two saves: its store and records are, byte for byte, those of a backup.

## The design

A record that the log never had is *foreign*. While a whole foreign checkpoint exists, and the job has not saved, rolled back or been reset since the histories parted,
restores fail with both `kedge rollback` commands. The status has the same text in a field of its own, on which `kedge run` ends. Its last drain takes the
foreign pin to the store, so that the operator can choose with no agents running. A program's own rollback cannot answer for the operator.

"Since" needs the point at which the histories parted. These ways to get it were weighed:

| Way | Result |
|---|---|
| Compare IDs, as the prototype did | With no agents running, a rollback on the backup gets a lower ID than the nodes' work, so the operator would be asked twice. A job that had gone on for weeks on other nodes could be stopped too. |
| Log the answer | That has the same gap: the answer can come before the question is known. |
| Each record lists its log's last 32 epochs | Chosen. The newest that the log also has is the point. It costs at most about 600 bytes a record. |

For a record of an earlier release, or a fork more than 32 epochs back, the point is taken to be as late as it can be. That can only cause a needless question.

A save that was committed before the log's next entry is not foreign. The store and nodes are then just as after a crash at the time of the backup.
A rollback's record is foreign unless the log has the entry after its commit, since no node gets it earlier.

## What else it took

- A backup from before the first save has no job. The nodes' records were then thrown away, and the job started over. They are now adopted while the fork is open, whatever their job's name.
- The first epoch on a backup has the number of the nodes' epoch, and makes way for a later one. It used to answer meanwhile, and `kedge run` launched in that moment. It now serves nothing.
- A foreign checkpoint's manifest says that it is foreign, [in case the log is lost](bugs/lost-log-takes-other-side.md).
- `kedge unpin` no longer gives the nodes' side up. There may be several foreign checkpoints, and one rule is easier to follow.

## Evidence

Of the 55 scripts about backups and logs that were run, 15 stopped at the question, and each now answers it. None without a backup or an old log was asked.
The simulation puts backups back in a quarter of its seeds, and fails any seed that asks without one, asks twice, or takes a side unasked. Four planted bugs are caught within 26 seeds.

## Limits

If the nodes' side is not whole within `--restore-wait`, the job resumes from the store's, as for any checkpoint out of reach. An old roster cannot name nodes that joined later,
so with hand-started agents and no `--nodes`, a run can begin before any of them has spoken. A store with no job waits for no node.

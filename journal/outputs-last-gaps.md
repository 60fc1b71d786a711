# The last gaps in outputs

A model went over what [the second look](outputs-second-look.md) had left.

## A replaced allocation
[Its restore cut its successor's output back](bugs/cut-off-allocation-restores.md), and restores may not wait for the store. Only the store gives out epochs, so a cut-off allocation's is lower than its successor's.
Each run now stamps the output with its epoch. The whole run number is not needed, since the leader already orders the runs of one epoch.

| Where the stamp lies | Why not |
|---|---|
| A file that stays, or a line in the list of cuts | It would double the files of each finished job, and users may delete it. |
| Only a link among the run's own | That goes when the run closes, which is the script's case. |
| Only an attribute of the file | NFSv3 has none, so every restore there would wait for the store. |
| **The link while the run lasts, and the attribute afterwards** | With no attributes, a closed output counts as a later epoch's. That costs time in an outage, and no rows. |

A higher stamp is no proof: a backup or a new store has lower epochs. So it only makes the restore wait for the store's vouch: `output-of-later-epoch.sh`. Other restores go on: `output-restored-in-outage.sh`.

A check in the ranks alone would not do, though they need one: `cut-off-rank-restores.sh`. `kedge run` moves the name aside before they look, and at its end it joins a file of `--output` that the successor may be writing. It now makes the same check before both.

Three cases are left, all reasoned. A successor in a new store or a backup may have the lower epoch. A finished file that is replaced by a copy without attributes has no stamp. And an NFS client may give `kedge run` an old listing.

## Ranks with their own directories
A guardian looked for a ward's file only in its own directory: `gone-rank-elsewhere.sh`. The mark's description now has the directory.
To use that path as it is would let a copy of a job cut the original's files. So the guardian compares where its own output was with where it is now, and moves the directory that the two had in common likewise.
[Without such an output it still misses the file](bugs/gone-rank-out-of-sight.md).

## A script on another machine
[This stays open](bugs/own-launch-cuts-script-off.md). None of these was built:

| Way | Why not |
|---|---|
| Without `kedge run`, refuse a first run that finds an empty file | It would pass the script, but not help a script that opens a finished output, which leaves no trace. |
| Always keep the old inode as a cut | The lines would be in the wrong file, and each restore would leave a whole copy. |
| Keep a hard link, and fail at the close if it has grown | The script's last line comes after the close. |

## Rows that pass through another process
The manual ruled them out, but `--output-flushed` let `mpirun ./model >history` through, and a pipe too. `tee` is not even an ancestor of the rank.
A rank with a file of `--output` now lists once, as it opens Kedge, what its node's processes are writing. It refuses a file that one of them had and that it does not have itself: `relayed-rows-refused.sh`.
To demand that the rank has the file open would also cover [other nodes](bugs/relay-on-another-node.md), but would refuse each model that opens its file for each row.

## A pause of 570 ms
The fault scenario `outputs` once passed the checker's limit of 550 ms, at a load near 140. A reading of the call found no wait on the agent or on an output outside `max_stall`.
The connection, both waits for the clerk, the wait for a buffer and new pages share one deadline. Sends do not block, and the roll is not waited for.
The checker excuses the rank's and its helper's waits for a core, but not the clerk's. So a starved clerk can use up the 500 ms, and leave 50 for all else. That is a guess, and nothing was changed.

## What a restore costs
Seconds from naming the outputs to the end of the restore, for one rank on ext4. The releases took turns, at a load of 175 to 205 on 32 cores. No quiet machine was at hand.

| Outputs | 0.4.0, which cut in place | Now, with two copies |
|---|---|---|
| One small | 0.09, 0.06, 0.03 | 0.12, 0.24, 0.10 |
| 1 GiB | 0.54, 0.81, 0.57 | 2.95, 2.87, 3.21 |
| 200 small | 0.14, 0.13, 0.10 | 7.74, 4.66, 3.08 |

With one copy, at a load of 86, the GiB had taken 1.1 s and the 200 files 0.6 to 0.9 s. A rank syncs its outputs one after another, which is the likely cost on a busy disk.

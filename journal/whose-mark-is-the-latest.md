# Whose mark of a finished output is the latest

Each rank's part of a checkpoint lists the marks of the outputs that it has finished. When another rank goes on with such a file, the first keeps a stale mark, since ranks hear nothing of each other between checkpoints. A restore must tell that from a true mark with lost work after it. To cut to a stale mark loses saved rows, and to leave a true one keeps abandoned rows.

It used to compare checkpoint IDs, but [a rollback gives old data a new ID](bugs/rollback-leaves-shared-output-uncut.md). And for fear of stale marks, [a rank with no mark was refused](bugs/returning-rank-refused-own-output.md).

## The rule
A *course* is a run from one restore to the next. Each list now has the course and the number of the checkpoint call that saved it. That is data, so a rollback keeps it. A rank that goes on from a mark which another may hold adds a line to `NAME.kedge-marks`, with its own course and count of calls.

A restore drops a mark if such a line is of the list's course, and came before its call. Earlier courses need no look, since the restore that began this one dropped their stale marks. So each mark that is left is the latest, and any naming from it is lost work.

A file that gains no row can get its old inode's number again, and with that its old mark. A second line then cancels the first.

| Another way | Why not |
|---|---|
| Tell the ranks whose data a rollback's checkpoint has | It changes three protocols, and a rank's newest known ID still lags its calls. |
| Compare steps | A program may save one step twice, or give none. |
| Have every rank read all lists | That grows with the square of the ranks. |

## Cost
These are reasoned. To name a shared output again syncs one or two more lines. In a job of several ranks, to drop an output reads that file once. A restore looks for it twice more for each finished output.

# A thawed program appends to the live output

Script: `test/privileged/watch/watch-thawed-program-appends.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A replaced node thaws, and its program appends a row to the live output. A step comes twice, with status 0. A few steps later, it ends the live job with 70 instead. The script gives each host its own processes: on the plain `hosts`, the spare's watcher kills the frozen program, which hides this.

**Cause,** by the finder's reading. Nothing keeps an old launch from a name (watched/fence.go guards only the watcher).

**Fix.** The program opens the output before any process of Kedge's runs again, so the row cannot be kept out. But the live rank writes the same labels, so a stray record makes the labels fall, or gives one of them a record too many. Once a `kedge run` has given a node up, either ends the launch before that row is saved, and the next launch cuts it (`watched/intruders.go`). The rows after the last set are searched at the exit too.

How many records a label should have is counted before each cut, from 1 MiB before the mark to the end. If the counts vary, or [the launch has passed the lost one](watch-own-record-called-stray.md), only falls are looked for. That includes what ended the last launch, so a program that changes its own rhythm is not launched again and again.

| Another way | Why not |
|---|---|
| A mount namespace for each launch | Kedge does not start a script's ranks, and many sites forbid user namespaces. |
| Make the name a link through each live node's `/dev/shm` | No login node could read the output, and a crash would leave a link to nothing. |
| Take the stray row out of the live file | The program is appending to it, and may hold it open. |
| Count in every launch | LAMMPS prints a step twice between two `run` commands, and would be launched again with no fault at all. |

The first version ended with 70, since `findCuts` took the new error for a file that could not be read just then.

**Test.** The script, which failed before the fix.

**Cost** (reasoned). A stray row costs the work since the last checkpoint. After the loss of a node, so does a program's own first repeat, and one whose own records fall uses up `--max-failures`.

**What remains.** A stray line that is no record, or a record with the newest label in an output whose counts vary or are not yet known, is the same as the live program's. A row that comes after `kedge run` has ended is cut by the next restore, if there is one.

That is [an open bug of its own](watch-thawed-program-adds-bare-line.md).

**Since then,** the name is [hidden](../watched-outputs-by-rule.md#hiding-the-name) after all, and records are no longer counted. Only the check for falling labels is left.

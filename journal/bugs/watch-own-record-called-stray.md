# After a node is lost, a model's own second record for a step counts as a crash

Script: `test/privileged/watch/watch-own-record-called-stray.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is ordinary: a dead node, and a log whose last step has a summary line.

**Promise:** R2 and R1: a spare takes over, and a job that finished exits with 0.

**How it shows:** The model finishes on the spare, and exits with 0. Kedge says that "a rank of a lost node may have written to an output", and counts a crash. With `--max-failures 1`, as in the script, it gives up with 70. With a higher limit, the code relaunches the finished model from its last checkpoint.

**Cause:** `findCut` fails once a label has more records than `rhythms` saw before the restore. `errIntruder` then counts as a failure of the program. `LostNodes` stays set for the rest of the `kedge run`, even if the lost node never wakes.

**Regression:** Yes, from 64311486. Release 0.5.0 finishes in its second launch.

**Fix.** A stray rank goes on from the last record that was there before the cut. So records are counted only up to the first label after that one. A stray that wakes later makes the labels fall.

**Test.** The script, which failed before the fix.

**Cost.** A program whose first repeat comes at just those labels is still launched once more.

**Since then,** records are [no longer counted](../watched-outputs-by-rule.md#hiding-the-name), so that cost is gone.

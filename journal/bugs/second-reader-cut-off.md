# Every restore failed if a bundle's second reader was cut off

Script: `second-reader-cut-off.sh`. A model that tested the leader and the nodes saw it by reading, and the script repeats it.

**How it showed.** Two ranks of one node resumed on two, and the second could not reach the copy. Each restore failed, though an older checkpoint was in the store.

**Cause.** The trial after a failed restore asked only the node of the bundle's first rank.

**Fix.** Each node that has one of the bundle's ranks makes a trial.

**Test.** The script.

**Cost.** More trials after a failed restore, if the ranks are placed anew.

**Not covered.** With another number of ranks, the readers are estimated by scaling the ranks.

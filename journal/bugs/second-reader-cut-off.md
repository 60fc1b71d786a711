# Every restore failed if a bundle's second reader was cut off

Script: `second-reader-cut-off.sh`. A model that tested the leader and the nodes saw it by reading, and the script repeats it.

**How it showed.** Two ranks of one node resumed on two, and the second could not reach the copy. Each restore failed, though an older checkpoint was in the store.

**Cause.** The trial after a failed restore asked only the node of the bundle's first rank.

**Fix.** Each node that has one of the bundle's ranks makes a trial.

**Test.** The script.

**Cost.** More trials after a failed restore, if the ranks are placed anew.

**Not covered.** With another number of ranks, the readers are estimated by scaling the ranks.

**Since 0.5.0.** Falling back for one reader's fault gave up a saved checkpoint, so that node is now named instead. The script still demanded a resume on it. It passed whenever the repair had put a copy on the only bystander, and so failed in one run of nine. It now follows the error's advice, and then demands step 200.

**With no bystander.** If every other node held or read the bundle, no second trial was made, and the job fell back after the whole wait. The script mostly took that path. The witness may now be a reader that passed its last trial, and the script demands step 200 in every case. It took 59 s to restore step 100, and now takes 12 s to restore step 200.
If all other nodes are holders, [one of those](only-holders-beside-deaf-reader.md) is the witness.

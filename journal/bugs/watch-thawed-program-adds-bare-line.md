# A thawed program adds a line with no label to the live output

Script: `test/privileged/watch/watch-thawed-program-adds-bare-line.sh`. A model wrote it for what [an earlier fix](watch-thawed-program-appends.md) has left.

**How it shows.** A node freezes between the two lines of a record, each of which opens the output anew. It thaws after its spare has taken over. The second line comes twice, and the job ends with 0.

**Why it stayed open in 0.6.0.** The mark says only how a record begins, so a line more is the same as a warning that the live program printed. To count lines as well as records would relaunch every job whose solver prints a line for each iteration. The earlier file says why the row cannot be kept out.

**Built, and undone.** A watcher left a sign beside the outputs as it ended. After the loss of a node, a live watcher that found a new sign ended its launch, so that the next cut the output. The script then passed, with two neighbours. But nothing makes a thawed watcher run before the live job saves. With that watcher held back, step 17 came twice again, with status 0. And by the code, every thaw would cost a second relaunch and its work, also for the usual program that keeps its output open and can do no harm.

**Fix.** After the loss of a node, each launch [hides the output's name](../watched-outputs-by-rule.md#hiding-the-name) from all other nodes, so the old program's open fails. The script now gives each host a `/dev/shm` of its own, as a real node has, and still fails on 0.6.0. `hidden-names-come-back`, `killed-launcher-leaves-names-hidden` and `cached-name-meets-hidden-output` test the way back.

# Plain gzip stops a watched job after its first lost node

Script: `test/e2e/watch/plain-gzip-fails-after-lost-node.sh`. A model found it, as a tester.

**How it shows.** A script packs each month with `gzip`, which works until a node is lost. From then on the name is a link, and gzip says "Too many levels of symbolic links". The job gives up after three launches, with status 70, and Kedge's advice is to roll back. No row is lost. Release 0.6.0 finished the job.

**Cause.** This is [the price of hiding](../watched-outputs-by-rule.md#hiding-the-name). The manual and the changelog ask for `gzip -f`, but the failure comes only after a lost node, and no message names the flag.

**Why it stayed open.** To hide at every launch would bring the failure forward to the first month after any resume, but no login node could then read any job's output by its name. Hiding in rehearsals alone would cost little, and was not tried.

**The design that was planned.** The note that a launch logs when it hides now names `gzip -f`. Next, have `kedge rehearse` hide in its resumed launch, so that such a script fails before the job begins. Only a mount of the launch's own over the directory would let plain `gzip` work, and that needs user namespaces on every node.

**The fix.** The last try before the job would give up leaves the outputs as ordinary files (`run/watchers.go`). It costs two failed launches at the end of each hidden month. A script that ignores gzip's failure leaves that month unpacked. See [observing instead of guessing](../observing-users-files.md).

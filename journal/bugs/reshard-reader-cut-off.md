# On another layout, a cut-off reader failed every restore

Script: `test/privileged/membership/reshard-reader-cut-off.sh`. A model saw it by reading, and another repeated it.

**How it showed.** Five nodes saved by rows and resumed by columns. One could not reach the others. Four restores in a row failed alike, and none called it sick.

**Cause.** The trials guess a bundle's readers from the ranks' numbers. That node was tried only on the bundle that it held.

**Fix.** A failed node reports the bundle that it could not reach. If it has ranks in the next run, it is tried on that one too. That trial waits until all ranks have come, for at most `--restore-wait`.
To try it on all of its route was not built. One dead holder could then start a trial for each pair of nodes.

**Test.** The script, which failed before the fix.

**Cost.** One more trial for each failed node.

# The next run killed what a finished job had left running

Script: `watcher-kills-archiver.sh`. A model that reviewed the launcher's fixes found it. It came with [the ending of leftovers](../leftovers.md), and was never released.

**How it showed.** A watched script started an archiver in a session of its own, and exited with 0. The next segment's `kedge run` killed the archiver.

**Cause.** A watcher killed every process with the variables of an earlier launch on its store, however that launch had ended.

**Fix.** If the store says that the last `kedge run` finished, the watchers end only what the present one's own launches have left.
A process that has a watched file open for writing still holds the launch up, as before.

**Test.** The script.

**Cost.** None.

**Not covered.** If the last `kedge run` did not finish, what any earlier one has left is still ended.

# A pin that died with its agent was never reported

Script: `pin-reaches-no-agent.sh`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** A job of one node asked for a pin as its agent hung and died. It finished on a spare with status 0 and no pin.

**Cause.** Only agents told the leader of pins, so one that no surviving agent had heard of left no trace.

**Fix.** [The library](pin-reaches-no-agent-library.md) leaves a note of each pin in a directory that `kedge run` names. After each launch, and before
the last drain of a finished job, `kedge run` hands the leader the steps that are still noted. The leader records a missed pin for each that is not pinned, and
only then does the note go. From there `kedge status`, status 11 and `kedge unpin --missed` work as for any other. The notes are in the store, so they also
outlast `kedge run`. A line on standard error, or a datagram, would have needed no files, but a script can redirect the one, and the other dies with `kedge run`.

**Test.** The script.

**Cost.** A store gains the directory `unheard-pins`. If the store is a server, the notes go to the working directory, which rank 0 must then share with `kedge run`.

**Not covered.** A job that runs without `kedge run` keeps no notes. Its ranks [tell their next agent](pin-missed-while-agent-restarts.md).

**Closed.** [A pin is now recorded before its call returns](../owed-pins.md), which replaces this fix and covers what it left open.

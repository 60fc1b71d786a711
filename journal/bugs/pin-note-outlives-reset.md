# A pin that the user had given up was reported as missed

Scripts: `pin-note-outlives-reset.sh`, `pin-note-outlives-pin.sh` and `pin-note-undoes-unpin.sh`. A model that reviewed the launcher's fixes found them.
They came with [the notes of pins](pin-reaches-no-agent.md), and were never released.

**How it showed.** A job finished with status 11 for a pin from before `kedge reset`, for one that was saved and then released, and for one that `kedge unpin --missed` had given up.

**Cause.** Rank 0's note stays after a crash or a skip, and only `kedge run` deleted notes. By the time it did, the leader no longer knew what had become of the pin.

**Fix.** `kedge reset` and `kedge unpin --missed` delete all the notes, and `kedge unpin` that of its checkpoint's step. They do it through the store,
so a local cluster now keeps its notes in the directory that its store servers serve.

**Tests.** The scripts.

**Cost.** If the store hangs, those commands take ten seconds longer, and say that a note may have stayed.

**Not covered.** With any other store server, the notes are in the job's working directory, where those commands do not look. The false report then needs one more `kedge unpin --missed`.
That was seen with `kedge store serve`, which is only for tests and benchmarks. It costs no checkpoint.

**Closed.** [A pin is now recorded before its call returns](../owed-pins.md), which replaces this fix and covers what it left open.

# A watched job releases the user's pin, and the checkpoint is deleted

Script: `test/privileged/watch/watch-releases-users-pin.sh`.

A model found it. The class is LOSS, and the trigger is plain use. Release 0.5.0 did not have it; a471578c brought it.

Kedge promises that a pinned checkpoint survives garbage collection, and that only its pins for NaNs are released automatically.

A user runs `kedge pin ID`, with no `--note`, on the last checkpoint of some run of a job with `{time}` or a fixed name. A later launch unpins it, and it is deleted from the store with no word.

`thinHolds` in internal/launch/watched/holds.go tells Kedge's pins by the text of their note alone. A user's pin with no note keeps that text (internal/control/catalog/commands.go, line 84). The NaN pins use a `Releasable` flag for this, which a user's pin clears. Promise 8 in docs/promises.md also still says that only NaN pins are released.

**Fix.** The leader now decides. The watcher's unpin names the hold's reason, and does nothing unless that hold is the last thing to have pinned the checkpoint, and the only one. A user's pin, a blow-up's and a recovery each end that. This also closes the moment between the watcher's listing and its unpin. It costs nothing.

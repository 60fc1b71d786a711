# A watched job's next launch writes over the note of the user's pin, and a later one releases it

Script: `test/privileged/watch/watch-takes-over-users-pin.sh`.

A model found it. The class is LOSS, and the trigger is plain use. Release 0.5.0 did not have it; a471578c brought it.

Kedge promises that a pinned checkpoint survives garbage collection until the user unpins it.

The user runs `kedge pin ID --note 'end of spin-up'` on the newest checkpoint of a job with a fixed name or `{time}`, and runs the job on. `kedge list` then shows Kedge's note in place of the user's. Some launches later, the checkpoint is unpinned and deleted with no word.

A hold sets its own note even on a checkpoint that the user has pinned (internal/control/catalog/holds.go), and `thinHolds` in internal/launch/watched/holds.go goes by that text. This is the other order of watch-releases-users-pin, and a fix for that one alone leaves it.

**Fix.** A hold on a pinned checkpoint adds its reason after the note that was there. So the user's words stay, and the pin is [no longer that hold's alone](watch-releases-users-pin.md). If a leader dies between a hold's pin and its note, that pin stays for good, which errs on the safe side.

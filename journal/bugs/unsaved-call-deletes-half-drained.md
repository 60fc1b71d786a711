# A call that was never saved deleted a half-drained checkpoint

Script: `unsaved-call-deletes-half-drained`. A model that fixed the leader saw it by reading, and another made it repeat.

**How it showed.** An allocation ended with one of step 20's two bundles in the store. The next, in one rack, resumed from step 10, and crashed before step 11 was saved.
The third had the node with the other bundle, and could not restore step 20. No event told of that.

**Cause.** A commit that only the store can save gave up earlier epochs' unfinished drains at once, in case it needed their room.

**Fix.** They go once such a commit's drain has found the store full, and an event says so. Otherwise they stay until the job has saved.

**Tests.** The script. `half-drained-fills-store` checks that the room is still made.

**Cost.** In a full store, the first try of that drain fails. A task's report has a new field, and the commit log a new kind of entry.

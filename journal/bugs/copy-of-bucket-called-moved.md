# Agents took a bucket's copy in a directory for a move, and refused to start

Script: `test/privileged/store/copy-of-bucket-called-moved.sh`.

**Found by** a model that tested a fix.

The class is PROMISE, a false refusal. The trigger is unusual: a branch in a directory starts on nodes that have undrained work of the original job in a bucket.

docs/promises.md says that "A copy of the store counts as a job of its own". The store was drained before the copy, as docs/reference/s3.md asks.

The agents say that the store "was at" the bucket, which is still there and in reach. Their advice is to rename the original job's directory, delete it, or move it away, though it has the only copies of that job's newest checkpoint. A copy under another prefix starts.

The cause is `isGone` in internal/store/setup/orphans.go. A directory has no `Beside`, so the bucket counts as gone without a look. The account of moved-bucket-orphans-copies accepts this cost for another server, but the manual does not mention it.

It is a regression, from 0f44a37c.

A small fix is to say in the error that the original could not be looked at, and that draining it ends the refusal, and to give this limit in the manual.

**Fix.** A node notes its bucket's settings beside the copies, with no secret. An agent looks for the original with those, so a copy on another server starts too. Keys from the environment are used only if their ID has the hash that was noted, so that no server is sent another's. The old address may lead to this very store, as a gateway to the directory does, so the original counts only if its log differs.

**Test.** The script, which failed before the fix.

**Cost.** The refusal stays where the agents lack the original's keys, where the two logs are still the same, and for copies that 0.5.0 left. Those cannot be told from a move.

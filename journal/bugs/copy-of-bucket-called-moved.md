# Agents take a bucket's copy in a directory for a move, and refuse to start

Script: `test/privileged/store/copy-of-bucket-called-moved.sh`.

**Found by** a model that tested a fix.

The class is PROMISE, a false refusal. The trigger is unusual: a branch in a directory starts on nodes that have undrained work of the original job in a bucket.

docs/promises.md says that "A copy of the store counts as a job of its own". The store was drained before the copy, as docs/reference/s3.md asks.

The agents say that the store "was at" the bucket, which is still there and in reach. Their advice is to rename the original job's directory, delete it, or move it away, though it has the only copies of that job's newest checkpoint. A copy under another prefix starts.

The cause is `isGone` in internal/store/setup/orphans.go. A directory has no `Beside`, so the bucket counts as gone without a look. The account of moved-bucket-orphans-copies accepts this cost for another server, but the manual does not mention it.

It is a regression, from 0f44a37c.

A small fix is to say in the error that the original could not be looked at, and that draining it ends the refusal, and to give this limit in the manual.

**Fix.** The script is expected to fail. An agent of a directory has no settings for the bucket, so it cannot tell this from a move, where going on loses saved work. The refusal stays, since that was worse, and it now first names the way on for a copy. A fix would have the nodes note the bucket's settings.

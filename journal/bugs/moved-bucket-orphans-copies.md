# A store that was moved to another prefix lost the nodes' saves

Script: `test/privileged/store/moved-bucket-orphans-copies.sh`.

**Found by** a model, as a tester.

**Class.** It is a LOSS. The trigger is plain use: an allocation ends ahead of the store, and the user moves the store.

**Promise.** Promises 1 and 4 say that a restore takes the newest saved checkpoint. The changelog says that agents refuse to start if the store has moved while they have checkpoints that it lacks. The manual calls a copy under another prefix a job of its own, but here no original is left.

**How it shows.** Both nodes have step 30, and the bucket has step 10. Every object is moved to another prefix. The agents start, the job resumes from step 10, and nothing mentions step 30.

**Cause.** `Origin.isGone` in internal/store/setup/orphans.go returns false for every bucket, on the ground that a bucket cannot be moved.

**Release 0.5.0.** It has the bug too.

**Suggested fix.** Look under the old prefix with the present settings, if it is on the same server. If the original cannot be seen there, refuse as for a directory.

**Fix.** An agent looks for the original under its old prefix, with the present settings, if that is on the same server. It sends nothing to another server. An original that it cannot see counts as gone, as for a directory.

**Test.** The script, which failed before the fix.

**Cost.** A copy on another server is refused on nodes that have undrained checkpoints of the original, until those are drained or moved out of `--dir`.

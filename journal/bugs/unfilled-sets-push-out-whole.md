# Half-filled sets of one size pushed out the whole ones

Script: `test/e2e/watch/unfilled-sets-push-out-whole.sh`. A model found it by reading, as a variant of [sets that were only a header](recordless-sets-push-out-whole.md). 0.7.0 had it too, if two sets lacked the same number of values.

**How it showed.** A writer that was killed at every set left files of the full size. They were saved, and no whole set was left.

**Cause.** Such files are the same as those of a model whose ice has melted, and those must be saved.

**Fix.** A set with fewer values than the checkpoint before it pins that checkpoint, and the log says so. Two such pins are kept: the newest, and the one with the most values.

**Cost.** The store of a sea-ice model keeps two more checkpoints. A job whose writer always dies still resumes from a half-filled set, until its user rolls it back. Without `{step}`, the pin at a launch's start [is of both kinds](dated-unfilled-sets-lose-whole.md).

# Sets that were only a header pushed out the whole ones

Script: `test/e2e/watch/recordless-sets-push-out-whole.sh`. A model found it on the real programs, before any release. It came with the fix for [the last iceberg](last-iceberg-ends-job.md).

**How it showed.** The child that wrote each restart was killed before its record, from the set 4 on. Each such file was saved, `--prune` deleted the others, and the job ended with 0 and no whole set.

**Cause.** A set with fewer values passed if the next had no more, which a lasting fault always satisfies.

**Fix.** A file with no record has no room for its variables if one of them [is a field](small-recordless-sets-saved.md). Such a set is refused like one that defines too few, and three end the job with 70. See [the rules for sets](../no-set-unsaved-in-silence.md).

**Cost.** A right program whose fields have no record in some sets needs a command as its check, as in 0.7.0. The refusal says so.

# A cold restore was taken for a hang

A model found it, in every [campaign](../campaigns-of-weeks.md) with a second allocation.

**How it showed.** A job with four ranks a node resumed from a slow store. After 22 minutes of a restore that needs 33, `kedge run` said that no rank had called Kedge, and launched it again.

**Cause.** A rank waits for the reading ahead that has begun on its shard. Those bytes were counted for the task, and the restore showed progress only as a whole shard was handed over. With 128 ranks a node that is often enough.

**Fix.** The leader counts the tasks that read ahead as the restore's progress.

**Test.** `TestReadingAheadIsProgressOfTheRestoreThatWaitsForIt`, with the planted bug `reading-ahead-is-silence` in `internal/lab/hours`.

**Cost.** None.

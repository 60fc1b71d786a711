# An agent's memory grew with every pin

Script: `pins-take-memory`. A model that tested large and long jobs found it.

**How it showed.** After 200 pins of a model with 4,000 arrays, a voter had about 700 MiB resident. With larger records, and from about 480 pins on, no second voter could join.

**Cause.** The catalog holds the record of every durable checkpoint, on every voter, and a new voter gets all of it in one message. Nearly all of such a record is
its atlas and its counts of floats, which hardly change from one checkpoint to the next.

**Fix.** A record shares each array, tiling and count that equals one of the record before it, both at its commit and when an epoch reads the manifests. They are shared one by one, since
a step counter that is the same on every rank changes its array's sum each time. A new voter gets an *image* of the catalog, which lists each shared part once.
The script's largest agent now has 43 MiB.

**Tests.** The script, and `TestRecordsShareWhatIsTheSameOnEveryVoter`.

**Cost.** A commit compares its arrays with the last record's. The Raft snapshot has a new form, which is never stored.

**Not tried.** Keeping only a summary of a checkpoint that is in the store would save more. But the leader could then not write a purged manifest again,
and a rollback or a restore onto another layout would need one more read of the store.

**What is left.** A pin still costs each voter a few hundred bytes for each node, and 8 bytes for each array if any has changed.

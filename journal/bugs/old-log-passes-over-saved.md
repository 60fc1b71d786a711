# An old store log cost the checkpoints that were only saved

Script: `old-log-passes-over-saved`. The fault scenario `old-log` showed it in three of four runs on a busy machine. It came with [a fix for backups](backup-same-allocation.md), and was never released.

**How it showed.** The store's log was older than its data, and `kedge recover` rebuilt it. The nodes had newer checkpoints than the store. They were passed over and pinned, and the job resumed from the newest durable one.

**Cause.** The rebuilt log believes an epoch only as far as the log entry that its newest manifest knew. That manifest's own drain writes more entries, so nearly every later record looked like work from after a backup.

**Fix.** A record also has the newest ID that was durable at its commit. It is believed if `kedge recover` had to list that or a newer one from the same run, since then the data lacks nothing that the record knew of.
A rollback or a reset ends the run, so what follows those is still passed over.

The first version went by the newest durable checkpoint at each adoption. That moves as believed records drain, so a checkpoint that had been passed over after a backup came back, as
a model that tested the fix showed with `backup-given-up-save-returns`. With `backup-late-nodes-not-pinned` it showed that such saves were no longer pinned if their nodes came late. The log now notes once what `recover` found, and a backup whose log matches its data is judged as before.

**Tests.** The scripts, and the scenario.

**Cost.** New fields in records and in the log. A backup whose log is behind its data also goes on from what its run saved before its next checkpoint was durable.

**A gap in the second fix.** Another model copied a backup under running agents, and went on from it on other nodes. The old nodes' saves were then believed, passed over, and deleted with no pin (`live-backup-late-nodes-not-pinned`).
The pin now goes by the log's epochs alone. That costs a pin if a rollback passes such saves over.

**Two more cases.** A model that tested the leader showed that a later run's saves were still passed over (`old-log-passes-over-later-run`), and the same run's if the log was from its last drain
(`old-log-of-last-drain`). Only `kedge recover` noted how far the data went, and only for the run of a manifest that it had to list.

Now every claim notes it, once, for the epoch that it ends. The leases and the names of the drains' directories show which epochs, runs and IDs had begun, whatever the log says. A record of one of those is believed
unless it knew of a durable checkpoint, a reset, or a step back behind the newest durable checkpoint, that is newer than anything in the store. A backup has no trace of what began after it, so that is still passed over.
An epoch that was raised to get past the nodes' records had been listed under a lower number, which would have made the skipped ones look like its own. It is now listed as it is.

The tests are the two scripts, `TestWorkThatTheLogLacksIsBelievedOnlyIfItGoesStraightOnFromTheStore` and `TestARecordTellsOfAResetOrAStepBackThatNothingDurableShowsYet`.
The cost is about 15 bytes for each epoch that the log lists. After any backup of a running job, the job goes on from what that run saved before its next checkpoint was durable.

**What the store cannot show.** A run that began in the old log's own epoch, and has not begun a drain, leaves the same store and the same records as a mistaken run after a backup. Its saves are passed over, and the newest is pinned. That is [an open bug](old-log-of-same-allocation.md).

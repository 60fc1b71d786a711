# An old store log cost the checkpoints that were only saved

Script: `core/old-log-passes-over-saved`. The fault scenario `old-log` showed it in three of four runs on a busy machine. It came with [a fix for backups](backup-same-allocation.md), and was never released.

**How it showed.** The store's log was older than its data, and `kedge recover` rebuilt it. The nodes had newer checkpoints than the store. They were passed over and pinned, and the job resumed from the newest durable one.

**Cause.** The rebuilt log believes an epoch only as far as the log entry that its newest manifest knew. That manifest's own drain writes more entries, so nearly every later record looked like work from after a backup.

**Fix.** A record also has the newest ID that was durable at its commit. It is believed if `kedge recover` had to list that or a newer one from the same run, since then the data lacks nothing that the record knew of.
A rollback or a reset ends the run, so what follows those is still passed over.

The first version went by the newest durable checkpoint at each adoption. That moves as believed records drain, so a checkpoint that had been passed over after a backup came back, as
a model that tested the fix showed with `core/backup-given-up-save-returns`. With `core/backup-late-nodes-not-pinned` it showed that such saves were no longer pinned if their nodes came late. The log now notes once what `recover` found, and a backup whose log matches its data is judged as before.

**Tests.** The scripts, and the scenario.

**Cost.** New fields in records and in the log. A backup whose log is behind its data also goes on from what its run saved before its next checkpoint was durable.

**A gap in the second fix.** Another model copied a backup under running agents, and went on from it on other nodes. The old nodes' saves were then believed, passed over, and deleted with no pin (`core/live-backup-late-nodes-not-pinned`).
The pin now goes by the log's epochs alone. That costs a pin if a rollback passes such saves over.

**What remains is open.** The saves of a later run, which has made nothing durable yet, are still passed over after such a `recover` (`core/old-log-passes-over-later-run`).
So are the same run's, if the log is from its last drain, since `recover` then has nothing to list (`core/old-log-of-last-drain`). 0.3.0 resumed from both, but it also believed work from after a backup.
The newest is pinned, and `kedge rollback` goes on from it. The first fix, which went by the newest durable checkpoint, was undone, and no other was built.

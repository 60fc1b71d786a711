# A rollback that undoes another could delete old checkpoints

Script: undone-rollback-deletes. A model that worked on retention found it, when the check that [another fix](second-rollback-deletes.md) had added to `TestRetentionAgreesWithANaiveModel` failed in about one run of ten.

**How it showed.** Under `100steps:2`, a job is rolled back from step 300 to 200, so the rule names 100 and 200. A rollback to 300 then deletes step 100. The manual says that a rollback deletes nothing by itself.

**Cause.** The later periods count again as soon as the job returns to their line. Only checkpoints that the rule does not name on that line are deleted.

**What was tried.** Not counting those periods until the job had saved again failed that check too, and more often. Keeping everything meanwhile was rejected, since it would also hold up
`kedge unpin`, and hide from `kedge keep` what a shorter rule deletes.

**Fix.** A rollback lists in the store log the durable checkpoints that are not pinned. They stay until the job has saved again, or `kedge keep` shortens the rule. An unpin still deletes at once.

**Tests.** The script. The check covers every rollback again. The model's other check, that nothing is kept for no reason, now counts this as a reason until the next save.

**Cost.** One field in the log, which is emptied when the job has gone on.

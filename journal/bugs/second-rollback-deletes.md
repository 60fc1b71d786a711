# A second rollback deleted a checkpoint

Script: `second-rollback-deletes`. A model that tested the operator's tools found it.

**How it showed.** Under `100steps:3`, a rollback within a trial at once deleted a checkpoint of the line that the first rollback had left. The manual says that a rollback deletes nothing by itself.

**Cause.** A term keeps only as many abandoned checkpoints as its count, and each rollback abandons more.

**Fix.** That bound waits until the job has saved again.

**Tests.** The script. `TestRetentionAgreesWithANaiveModel` now checks after every rollback that nothing durable is due to go.

**Cost.** None: no checkpoint is added meanwhile.

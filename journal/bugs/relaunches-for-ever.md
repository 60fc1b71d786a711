# A job that could not restore was relaunched for ever

Script: `relaunches-for-ever.sh`. A model that tested the operator's tools found it.

**How it showed.** After a rollback to a damaged pin, every launch failed, and `--max-failures` never took effect.

**Cause.** Progress meant checkpoints above the newest one that could be restored. Those that the rollback had left behind were such, so each failure reset the count.

**Fix.** Only a checkpoint that is newer than all that were listed at the launch, and is not passed over, counts. With that alone, the job gave up
with status 8, because the last drain then failed for the same damage. That failure is now part of the reason, and the status stays 70.

**Tests.** The script, and `TestCheckpointsThatARollbackLeftAreNoProgress`.

**Cost.** None.

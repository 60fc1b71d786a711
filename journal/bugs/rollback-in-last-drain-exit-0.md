# A job that was rolled back as it finished exited with 0

Script: `rollback-in-last-drain-exit-0.sh`. A model that tested the operator's tools found it.

**How it showed.** An operator rolled a job back to step 100 while its last checkpoint, of step 200, waited for the store. `kedge run` exited with 0, and step 200 never became durable.

**Cause.** Any durable checkpoint with a higher ID was taken to go on from the last. A rollback's copy has a higher ID too.

**Fix.** If the newest durable checkpoint has an earlier parent or step than the last, the last must be listed as durable itself. Otherwise `kedge run` fails, as for one that was lost.
A program's own rollback pins what it leaves, so it still ends with 0.

**Tests.** The script, and `TestAFinishNeedsItsLastCheckpointDurableAfterARollback`.

**Cost.** None.

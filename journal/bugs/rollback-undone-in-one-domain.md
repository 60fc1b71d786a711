# The job went on from the checkpoint that a rollback had left

**Found by** a model that tested the record of a job's history.

**How it showed.** The store stalled for longer than the restore wait. The relaunch restored the abandoned checkpoint, and its
first save passed the rollback over. The command exited with 0.

**Cause.** A restore waited for an unsaved commit only for the restore wait. That is right for a run's last checkpoint, but not
for an order to go back.

**Fix.** No restore chooses while a rollback is unsaved. So that this cannot last for ever, a rollback whose source goes out of
reach is taken back.

**Tests.** `TestNoRestoreChoosesWhileARollbackWaitsForTheStore`, and the script.

**Cost.** The job stands still until the store answers.

# `kedge drain --wait` succeeded with an older checkpoint

**Found by** a model that tested the record of a job's history.

**How it showed.** Both holders of the newest checkpoint were down. After the restore wait, the command said that the store held
the one before, and exited with 0.

**Cause.** The command chose as a restore does, and dropped the list of what that had passed over.

**Fix.** It still drains the newest whole checkpoint, but then fails and names the newer one. `kedge clean` goes through the same
check, so it no longer deletes what is left of a newer checkpoint.

**Tests.** `TestADrainFailsIfItHasToPassTheNewestOver`, and the script.

**Cost.** A job whose newest checkpoint is gone for good needs a new save or a `kedge rollback` before these commands succeed.

# A restore goes back past a lost newest checkpoint with no remark

Script: `test/privileged/copies/lost-newest-passed-in-silence.sh`.

A model found it. The class is PROMISE, and the trigger is unusual: both copies of an undrained checkpoint are damaged, and Kedge finds that before the restore.
Kedge promises that a restore which takes an older checkpoint says so (promise 4).
The program had been told that step 20 is saved. Its restore gives step 10 and `KEDGE_OK`, with an empty `kedge_error`, and the restore's event has no detail. `kedge list` does show step 20 as lost. If the copies are missing and not damaged, the restore has a remark.
The cause is that internal/control/coordinator/restores/restores.go makes the remark from `Candidates` (internal/control/catalog/policy.go), which leaves out what is marked lost.

**Fix.** The remark names the newer checkpoints that are lost too.

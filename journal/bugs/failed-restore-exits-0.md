# A job whose restore had failed was called finished

Script: `test/privileged/launch/failed-restore-exits-0.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Every rank's restore failed with `KEDGE_EMISMATCH`, and the model closed Kedge and stopped with 0. `kedge run` said "the job finished" at step 3 of 9.

**Cause.** Nobody told the launcher of a failed restore.

**Fix.** The nodes do, and the status is 70, with the restore's error. See [A verdict from evidence](../a-verdict-from-evidence.md).

**Cost.** A few bytes in each node's report.

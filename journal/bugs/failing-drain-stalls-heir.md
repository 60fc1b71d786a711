# An heir launched nothing while its drain failed

Script: `test/privileged/launch/failing-drain-stalls-heir.sh`. A model found it in [a recorded hand-over](../histories-of-launchers.md). Its trigger: an ordinary fault.

**How it showed.** The store took the lease, but no bundle. For seven minutes the heir waited "for the store, to show that the job is still here", and the old nodes waited for the heir.

**Cause.** An heir holds back while its lease may stand still, since its donors then take the job back. It went by the status's one error of the store, which a drain sets too.

**Fix.** The status says when only the drain fails. That neither holds an heir back, nor keeps a job from being handed over.

**Test.** The script, which failed before the fix. The recorded runs are `watched-hand-over-history.sh`, which found it, `chain-history.sh` and `ensemble-history.sh`.

**Cost.** None.

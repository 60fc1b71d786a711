# An old log makes an abandoned checkpoint the newest durable one

Script: `old-log-revives-abandoned`. A model that tested the latest fixes found it.

**How it shows.** The store's log is replaced by one that was copied while step 30 drained. Since then the operator has rolled back to step 20, and the job has saved steps 21 to 23 on the nodes.
New agents accept the log, so nothing asks for `kedge recover` or warns that a rollback is lost. The job resumes from step 23 and saves on. The agents log step 30 as durable, and on other nodes the job resumes from step 30.

**Promise.** 4: the rollback was the newest checkpoint reported durable, and step 30 is older. The job goes on from the state that the operator gave up.

**Cause.** Since 7de2841a, `Catalog.Unlogged` keeps and logs any whole drain of an earlier epoch. The rollback's gap was only in the part of the log that is gone. Its manifest is in step 20's directory,
but neither `ledger.Match` nor `load` looks for manifests that the log does not list. Nor does it count that the nodes' newer saves descend from the rollback, and not from step 30.

**Earlier code.** The code before that commit and 0.3.0 pass, since they collect step 30 behind the newer saves. After `kedge recover`, that code also resumes from step 30, but that command says to repeat any rollback.

**Fix.** An epoch that takes such a drain in also looks for the newest manifest in the log's directories (`passOverAbandoned`). If that is of a rollback to an older checkpoint, and the log
ends before it could have announced the rollback, the drain is passed over. A log that is up to date has announced every manifest, so a rollback that was taken back does not count.

**Tests.** The script, and `TestAWholeDrainIsPassedOverOnlyForARollbackThatIsNewerThanTheLog`. Both failed before.

**Cost.** An epoch that finds a whole drain which the log does not list also lists each directory of the log once.

**Not changed.** The rollback itself is not taken in. By the code, a checkpoint that the old log lists as durable is still restored though the rollback abandoned it, as in 0.3.0.
A rollback that 0.3.0 wrote does not say which log entry it followed, and is not counted.

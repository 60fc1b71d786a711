# After a second backup was put back, the job left the nodes' later work without asking

Script: `test/privileged/backup/second-backup-hides-nodes-work.sh`.

**Found by** a model that tested the system.

The class is WRONG, and the trigger is unusual: an older backup is put back, and at a later time a newer one.

**Promise.** "If the nodes have later work than the store knows of, restores fail, and `kedge status` gives a `kedge rollback` command for each choice" (docs/operate.md, and promise 4).

**How it shows.** There are backups of steps 10 and 20. The operator goes back to the first, and the job reaches step 500. The store is then lost, and the backup of step 20 is put back and recovered. The status is OK, and the next restore takes the abandoned step 20. The nodes bring step 500, which is pinned with a note in `kedge list`, but is passed over.

**Cause.** `History.turnedFrom` takes any save of the store's log after the epoch in which the two histories parted for the operator's choice against the nodes' history. Here step 20 was saved before that history existed.

Release 0.5.0 has it too.

**Suggested fix.** After `kedge recover`, count as a choice only a save, rollback or reset whose ID is at least `Recovered.Before`, or is above the foreign record's.

**Fix.** The suggested one. A choice from before the last `kedge recover` counts only if its ID is above the foreign record's.

**Test.** The script, which failed before the fix.

**Cost.** An operator may be asked twice, if the first answer was given with no agents and no `kedge recover`. A second backup that is not recovered needed [a fix of its own](second-backup-without-recover.md).

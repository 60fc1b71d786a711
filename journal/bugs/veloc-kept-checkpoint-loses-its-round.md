# The VeloC version that a kept checkpoint needs is deleted, so a rollback to that checkpoint cannot restart

Script: `test/privileged/veloc/veloc-kept-checkpoint-loses-its-round.sh`.

**Found by** a model, as a tester.

**Class:** LOSS. The trigger is plain use, with the default retention. The newest version is not harmed.

**Promise:** Promise 8 keeps the last `--keep` saved checkpoints, the durable ones that the rule names, and "the last version that all of a VeloC program's names had at each of those".

**How it shows:** A program writes each version as "ice" and then "ocean", and restarts from the last that both have. After three versions, `kedge list` shows "ice (with ocean 2)" and "ocean (with ice 3)", both kept as "last 2 saved, last 2 durable". Version 2 of ice is gone, so the job has only one version that it can use. A rollback to the older checkpoint is accepted, and the restart fails with "version 2 of ice was asked for, but is not kept".

**Cause:** `roundEnds` in internal/control/catalog/rounds.go walks back from the newest checkpoint, and stops at the first durable one whose ends are durable. So it never asks what the older of the last `--keep` saved or last durable checkpoints needs.

**Release 0.5.0:** It has this bug too.

**Fix.** Each of the last saved and last durable checkpoints now keeps the ends of its round that are in the store.

**Test.** The script, which failed before the fix.

**Cost.** The store has one more checkpoint for a program of two names.

**Elsewhere.** An end that never reached the store is still kept only for the newest checkpoint, since the nodes would need room for it. A rollback to an older checkpoint that needs it fails at the restart, and can be undone.

# A rollback that timed out leaves its pins, though it never takes effect

Script: `test/privileged/copies/failed-rollback-half-happens.sh`.

A model found it. The class is PROMISE, and the trigger is plain use: an allocation ends while a rollback waits for a slow store.
Kedge promises that a rollback which has timed out takes effect as a whole or not at all.
The next allocation resumes from step 30, as if there had been no rollback. But it lists step 30 as "pinned (left by a rollback to step 20)", and keeps it for good. An operator who reads that takes the rollback for done. No data is lost.
The cause is that `rollback` in internal/control/catalog/rollback.go logs the pins of `--pin-newer` as entries of their own, before the commit that waits for the drain, and nothing takes them back.

**Fix.** The rollback's record holds the pins, so they come only with it, and retention keeps their checkpoints meanwhile. To take such pins back afterwards was weighed, but a mistake in that would delete checkpoints.

**Cost.** They are drained only after the rollback's source.

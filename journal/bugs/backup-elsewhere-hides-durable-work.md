# A backup at another path hid the nodes' later work, if that was durable

Script: `test/privileged/store/backup-elsewhere-hides-durable-work.sh`.

**Found by** a model that tested a fix.

The class is LOSS. The trigger is an ordinary fault: the store's file system is lost, so the backup has to go on another.

docs/operate.md says that restores fail if the nodes have later work than the store knows of, and that `kedge recover` pins that work.

It is backup-elsewhere-hides-nodes-work with a drain that keeps up. The backup has step 10. A pin of step 20, and step 30, became durable in the store that is now lost, and both nodes still have them whole. After `kedge recover` at the new path, the job resumes from step 10, and its status is OK. At the old path, it does not.

The cause is `Undrained` in internal/node/tier/undrained.go. It leaves out a directory whose bundles are all named in its file `durable`, so `CheckOrphans` never looks at those records. That file speaks of the lost store, and not of the backup.

It is no regression. The fixes in 0f44a37c and 7abd1bb3 do not cover it.

A small fix is to give `CheckOrphans` every directory with bundles for the case of the same identity. `awaits` already compares the records with the log.

**Fix.** For a store of the same identity, the check takes every directory that has bundles. Whether they were durable speaks of the lost store.

**Test.** The script, which failed before the fix.

**Cost.** None.

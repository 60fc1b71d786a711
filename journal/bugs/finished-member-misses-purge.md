# A finished member exits with 0 though a purge has taken its last checkpoint

Script: `test/privileged/launch/finished-member-misses-purge.sh`.

**Found by** a model that tested the system.

The class is WRONG, and the trigger is ordinary: a purge of data files.

**Promise.** `kedge run` exits with 0 only if the job's last checkpoint and every pin are durable (promise 13), and a durable checkpoint is whole in the store (promise 2).

**How it shows.** A member has finished, and the bundles of its last checkpoint are then deleted from the store. The ensemble is run again. The member says that it has already finished, and exits with 0. It starts no agents, so its nodes' copies do not mend the store, and `kedge export` fails. The test finished-member-hides-loss passes because it also deletes the manifests, and runs `kedge verify` first.

**Cause.** `Config.storeIsWhole` goes by `stored.List`, which reads only the log and the manifests.

Release 0.5.0 has it too.

**Fix.** `storeIsWhole` calls `stored.Confirm`, which lists the files.

**Test.** The script, which was expected to fail before the fix.

**Cost.** One listing for each durable checkpoint of a finished member.

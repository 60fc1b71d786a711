# After its directory was renamed, a job resumed behind its nodes

Script: `test/privileged/copies/renamed-store-forgets-saved.sh`.

A model found it. The class is LOSS, and the trigger is plain use: `mv` of a directory above the store, between two allocations on the same nodes.
Kedge promises that a restore takes the newest whole checkpoint in reach, and says so if it takes an older one (promise 4).
The job resumes from durable step 10 with no remark, and the status is OK, while every node has saved step 30. One sentence of docs/reference/format.md says to drain before a move, but nothing checks that, and the promises page has no such limit.
The cause is that internal/store/setup/origin.go names a node's directory from the store's path and identity. The guard in internal/node/agent/connect.go:98 refuses only undrained copies for the same path, and not those with the same identity whose path has gone.

**Fix.** An agent refuses to start if it has a pin or later work of this store's log under another path, and the store is no longer there. Its error gives the name to which that directory is to be renamed.

**Test.** The script, which fails on 0.5.0. `copy-leaves-nodes-work-to-original` runs a copy first, and then follows the error's advice.

**Cost.** The operator renames a directory on each node, unless the job was drained before the move.

**Elsewhere.** A copy whose original is still in place starts as before. Renaming the directory unasked was turned down, since the original may only be unmounted.

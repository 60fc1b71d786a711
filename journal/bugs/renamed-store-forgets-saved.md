# After the run's directory is renamed, the job silently resumes from an older step, though its nodes have the newest

Script: `test/privileged/copies/renamed-store-forgets-saved.sh`.

A model found it. The class is LOSS, and the trigger is plain use: `mv` of a directory above the store, between two allocations on the same nodes.
Kedge promises that a restore takes the newest whole checkpoint in reach, and says so if it takes an older one (promise 4).
The job resumes from durable step 10 with no remark, and the status is OK, while every node has saved step 30. One sentence of docs/reference/format.md says to drain before a move, but nothing checks that, and the promises page has no such limit.
The cause is that internal/store/setup/origin.go names a node's directory from the store's path and identity. The guard in internal/node/agent/connect.go:98 refuses only undrained copies for the same path, and not those with the same identity whose path has gone.

**Fix.** None has been tried yet, and the script is expected to fail.

# A command on a copy of the store changed the real job

Script: `test/privileged/store/copy-at-same-path.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `reset` on a copy at the same path deletes the real job's checkpoints.

**Cause,** by the finder's reading. control/operator/client.go:292; store/creds/creds.go:119.

**Fix.** Before a command that changes the job, the leader adds an entry to its log. The command is sent only if that entry shows in the sender's store.

**Test.** The script, which fails on 0.5.0.

**Cost.** One log entry for each pin, unpin, rollback, reset, keep, halt and clean.

**Elsewhere.** If the leader cannot write for 3 s, the command is sent without that proof. See [A store's identity](../store-identity.md).

# Reading ahead from a slow store got a rank killed

Script: `test/privileged/stalls/read-ahead-gets-rank-killed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge run` resumes a job from a busy store. The kernel kills for memory during the model's set-up, before it has probed.

**Cause.** The read-ahead pins and allocates the whole buffer at once, and looks for a shortage only when a chunk arrives (internal/node/restore/ahead.go:81). By the code, a node that waits for its turn at the store never looks.

**Fix.** A shortage now ends all that no rank is waiting for, in `YieldMemory`. [The rule](../memory-that-nobody-waits-for.md) has the details.

**Test.** The script, which failed before the fix.

**Cost.** The rank reads the rest of its shard when it asks for it.

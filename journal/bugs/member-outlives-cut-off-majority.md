# A member did not wait for a majority that still held its store

Script: `test/privileged/launch/member-outlives-cut-off-majority.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Two of a member's three nodes are cut off, and reach its store. It takes its own old agents for another allocation, and exits with 70.

**Cause,** by the finder's reading. reserve.go:181 looks at the lease only if all are silent.

**Fix.** The lease is looked at before every fresh start, and not only when all nodes are silent. A store that does not answer no longer counts as a lease that stands still.

**Cost.** A member whose survivors have no agents starts afresh 30 s later.

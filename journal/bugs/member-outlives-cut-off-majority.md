# member-outlives-cut-off-majority

Script: `test/privileged/launch/member-outlives-cut-off-majority.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Two of a member's three nodes are cut off, and reach its store. It takes its own old agents for another allocation, and exits with 70.

**Cause,** by the finder's reading. reserve.go:181 looks at the lease only if all are silent.

**Fix.** None has been tried yet, and the script is expected to fail.

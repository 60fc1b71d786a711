# An operator's rollback counted as a crash

Script: `test/e2e/rollback/rollbacks-evict-good-node.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** After two rollbacks of a running job a healthy node was evicted, and after four the job gave up with 70.

**Cause.** If a rank heard first that its run had been ended, and exited with 1, that was charged as a crash. The list of fenced runs is no help then, since it names only runs that still have ranks.

**Fix.** A launch whose run the leader shows as ended has not crashed, and blames no node.

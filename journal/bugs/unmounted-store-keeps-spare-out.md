# A spare's agent exits with no briefing if the shared file system is unmounted

Script: `test/privileged/ensemble/unmounted-store-keeps-spare-out.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is unusual: a node dies while the shared file system is unmounted.

**Promise:** ensemble.md: "While the directory is out of reach, a member takes a spare that was free".

**How it shows:** The member borrows the spare, whose agent exits at once with "there is no store at". After 30 s the spare counts as refused, and the member stands still.

**Cause:** `awaitStore` (node/agent/connect.go) returns at once for `Invalid`, and `connect` then stops `Ask`, whose first question would come after 2 s.

**Regression:** No. It is a gap in 0a17729a.

**Fix.** A spare's agent that has refused its store, for any reason, goes on asking for a briefing for 15 s. It is answered only if the leader cannot reach the store either.

**Cost.** A spare whose own mount is missing exits 15 s later. The member waited 30 s for it anyway. Other agents ask for no briefing, and exit at once as before.

## The spare made a second store

**How it showed.** Once epochs were numbered by the clock, the script failed every time. The restore said that the store was older than the nodes.

**Cause.** A store counts as vanished only if this process has seen it. A spare that is told the way to the cluster has not, so it took the bare mount point for a new store, made its directory, and claimed an epoch there. Release 0.6.0 did that too, but its claim had the number 1, which the spare ignored as no later than its own. A claim by the clock is later, so the spare left the real cluster for it.

My first guess was one of the launcher's new writes, the probe of the lease or the aside. The times of the files under the mount point matched the spare's claim instead.

**Fix.** A briefing proves that the store has been used, and the agent tells its store so. Every call then fails as it does on the other nodes, until the mount is back. The script now also demands that nothing is written under the mount point, which 0.6.0 fails.

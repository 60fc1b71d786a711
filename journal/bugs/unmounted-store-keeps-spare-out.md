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

# A limit on a request's silence

**The problem.** A request to a bucket had only its caller's limit. Some callers had none, and the leader's is two minutes. A gateway that lost one answer therefore stopped a command for good, or a job's drains until its deadline.

| Option | Why not |
|---|---|
| A limit in each caller | That is what had been forgotten. |
| `ResponseHeaderTimeout` | It is one value for all tries, so a server that is slower never succeeds. It does not cover a body. |
| A limit on the whole request | A large read on a slow link is not stuck. |
| **A limit on silence, in the transport** | Chosen. It is 10 s, and doubles for each try that it ends, so five tries wait 310 s. |

The time that a reader spends elsewhere does not count. Every request already had to bear repeating, [since a proxy may repeat it](s3.md).

**What it leaves out.** A drain's parts lie whole in their sockets, so the transport sees no progress while they leave. The leader sees it, and ends or hedges a drain that stands still.
A directory store is unchanged: a call that hangs there holds a thread, and is not repeated.

**Cost,** by reasoning. One timer for each request. A server that takes over 10 s gets each small request twice.

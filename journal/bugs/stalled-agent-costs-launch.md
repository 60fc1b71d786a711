# An agent that stood still for 2 s cost a launch

Script: `test/e2e/membership/stalled-agent-costs-launch.sh`. A model found it in 0.7.0, among the changes that had been made to tests. Its trigger: a busy host.

**How it showed.** On a busy machine, jobs lost a healthy node, and took a spare or shrank. The scripts that count launches had been given a heartbeat of 4 s.

**Cause.** A node with no session was lost after 0.3 s, though its kernel had acknowledged every heartbeat.

**Fix.** While its host answers, such a node is awaited for a tenth of what a relaunch would cost, and for 10 s at least. See [judging a node by its host](../judging-by-the-host.md).

**Cost.** An agent that hangs for good is replaced that much later: 10 s in a small job, and 45 s in Halyard's.

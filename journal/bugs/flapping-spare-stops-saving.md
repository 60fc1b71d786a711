# flapping-spare-stops-saving

Script: `core/flapping-spare-stops-saving`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: hang. Rank: 2 (one fault that lasts).
- Promise: P1c, P0, O2.
- For users: with all nodes in one rack, an idle spare whose agent keeps dying or reconnecting stops every save of a healthy job, while `kedge status` says OK.
- How it showed: four working nodes and a healthy store; a spare's agent is killed and restarted about once a second. Step 20 stayed open for the whole 25 s, and was saved as soon as the spare stayed dead. (`--heartbeat 500ms` only gives the script a margin: the window is 8 lags, 2 s by default and 8 s at 2,048 nodes.)
- Cause: internal/control/coordinator/viastore.go:22 `oneDomain` is false for `reconnectTime` after `lastLoss`, which members.go:148 sets at every end of any session, also of a node in the same domain, and also at a mere reconnect. The same test stops all repair, in any cluster (repair.go:28): see flapping-node-stops-repair.
- Fix: wait only for the loss of a node in another domain, and per node: ignore a node's further losses until it has stayed up for a while.

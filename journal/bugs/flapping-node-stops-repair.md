# flapping-node-stops-repair

Script: `core/flapping-node-stops-repair`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 2 (a lasting fault, and two deaths far apart).
- Promise: S16 ("repair restores two domains"), P1a.
- For users: while any one node, even an idle spare, keeps dying or reconnecting, Kedge repairs nothing, so a saved checkpoint or pin stays on a single copy and goes with the next node.
- How it showed: one holder of a saved checkpoint died. A spare's agent was killed and restarted about once a second. After 25 s no repair had begun; the other holder died, and the job could not be restored. With the spare dead for good, the repair took 5 s and the restore worked. (`--heartbeat 500ms` only gives the script a margin: the window is 8 lags, 2 s by default and 8 s at 2,048 nodes, more with leeway.)
- Cause: internal/control/coordinator/repair.go:28 returns if any session has ended within `reconnectTime` (`lastLoss`, members.go:148). The same variable causes flapping-spare-stops-saving.
- Fix: wait per bundle, only for holders of that bundle that have just dropped out, and bound the wait from when the bundle first fell short.

# small-spare-drops-rule

Script: `core/small-spare-drops-rule`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (one fault: one node with little free disk).
- Promise: P7a, P8a, O3, B17.
- For users: if any one node, even an idle spare, is short of disk, the saved checkpoints that a rule such as `1000steps:5` names, and that wait for a slow store, are deleted from all nodes without a word.
- How it showed: rule `2,10steps:5`, slow store. Steps 10, 20 and 30 were listed as saved and owed. A spare with a small disk joined; it held no copy, and nothing was skipped. All three were collected at once, with no event. `drain --wait` exited with 0, and the store had only steps 32 and 33.
- Cause: internal/control/coordinator/keep.go:82 `roomForOwed` takes the least `DiskCap/share` over all live nodes, whether or not they hold or will get a copy, and catalog/retain.go:93 collects the owed checkpoints beyond that number. The default cap follows the free space, so another user who fills one node's scratch for a moment does the same. By reading: line 83 also gives 0 after any single skip for `disk` or `partner` (`outOfRoom`), and at install.md's disk size the number is always 0, though operate.md says "up to eight".
- Fix: count only nodes that hold copies. Never collect a checkpoint that is already owed and whole for want of room: skip the new one, as promise 7 says, or at least decide when it is first saved. Log an event when the rule loses a checkpoint.

# One diskless node's passing shortage makes all nodes drop the newest checkpoint

Script: `test/privileged/diskless/one-squeeze-empties-all-nodes.sh`.

**Found by** a model that tested a fix.

The class is PROMISE. The trigger of the drop is plain: diskless nodes, a rule that names the newest checkpoint, and one rank that nears its memory limit for a moment. An ordinary outage of the store then stops the restore.

docs/promises.md says that with two domains, restores go on while the store is down. Its limits let the agent that lacks memory give its own copies back, and say nothing of the other nodes'.

The rank on the first node takes work space and frees it. The second node has over 100 GiB free, but loses its copy too. With the store down, the next launch cannot resume. With no spacing in the rule, it resumes from the second node. So the checkpoints that matter most are the ones that go. With a healthy store, every rank of the next relaunch would read the store.

The cause is in `makeRoom` in internal/control/coordinator/collect/room.go. If any copy is in the way, it calls `shedCopies` for the whole checkpoint, and the gate then has every node drop it. A pin takes the same path.

It is a regression, from dbd0c9ff and 9e45e7ed.

**Fix.** A copy that is in the way gets a proof of its own, after which only such copies go.

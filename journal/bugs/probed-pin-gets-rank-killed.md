# A diskless agent keeps a checkpoint that the rule names after a probe, and the kernel kills the rank

Script: `test/privileged/diskless/probed-pin-gets-rank-killed.sh`.

**Found by** a model that tested a fix.

The class is CRASH. The trigger is plain: diskless nodes, a rule with a spacing, and a model that takes work space between its probe and its restore. The store is healthy and idle.

Promise 7 says that an agent gives memory back as the job nears its limit. The limits except a last copy "before its check", but here no check is ever begun.

It is probe-gets-rank-killed on diskless nodes. The first run goes well. The second probes, and takes the same 900 MiB at 100 MiB a second. The agent keeps its copy of the durable checkpoint, and the kernel kills the rank. With no spacing in the rule, the job resumes.

The cause, from reading the code, is that the copy is listed as unproven, so `ReturnMemory` only reports it as in the way. `makeRoom` in internal/control/coordinator/collect/room.go then asks `maySpare`, which is false for the chosen checkpoint while a restore is under way. A probe keeps it so. A pin takes the same path.

It is no regression, since the probe's own buffer killed the rank before. The fix in fa36f5f0 is undone for this case by dbd0c9ff and 9e45e7ed.

**Fix.** It is that of [one-squeeze-empties-all-nodes](one-squeeze-empties-all-nodes.md). That proof does not wait for a restore, which can read another copy or the store.

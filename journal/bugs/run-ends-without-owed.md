# `kedge run` gave 0 while only absent nodes had a checkpoint of the rule

Scripts: `test/e2e/launch/run-ends-without-owed.sh` and `test/privileged/launch/pause-in-last-drain-wipes-owed.sh`. A model found it by reading, and another showed it on the real programs.

**How it showed.** The store lagged, and the job was finished on one of its three nodes. `kedge run` gave 0, though five checkpoints that the rule names needed the other two. An operator would then give those nodes up. Diskless holders that had only paused were ended with their copies.

**Cause.** A drain waits `--restore-wait` for such a checkpoint, and then answers for the newest and the pins alone.

**Fix.** A finished `kedge run`, `kedge drain --wait` and `kedge clean` look at the status afterwards, as they do for missed pins. They fail with 8 if an older checkpoint is still owed, and is out of reach.
`kedge unpin ID` gives one up. It deletes nothing, so the checkpoint is still drained if its nodes return. For paused diskless holders, `kedge run` waits `--node-wait` or until its deadline.

The leader's drain could have failed instead. But a job that merely stops would then lose its status 75, and its chain would end for the sake of an old checkpoint.

**Cost.** A job that has lost such a checkpoint with two domains ends with 8, until it is given up. An allocation with none of the nodes that have its record knows nothing of it, as promise 1 says.

**Tests.** Both scripts failed before the fix.

# An old unpin passed for giving up a checkpoint of the rule

Script: `test/e2e/launch/unpinned-owed-allows-0.sh`. A model found it in 0.6.0.

**How it showed.** The job had pinned five steps that the rule names too, and the operator unpinned them while all were whole. Their nodes then went away before the drain. `kedge run` gave 0, against promise 13.

**Cause.** [`kedge unpin` also gives up](run-ends-without-owed.md) such a checkpoint when it is out of reach. But the log only said that it had been unpinned at some time, and the leader read that as giving it up.

**Fix.** Giving up is an act of its own, in the log's `given_up`. A leader logs it when the checkpoint is out of reach at the time of the unpin. A later pin takes it back. A command without agents cannot see the nodes, so it gives nothing up, and the error now says that agents must be running.

We weighed making the first unpin only remove the pin, and a second give up the rule's claim. That is tidier, but a pin that is lost with its nodes would then fail two drains in a row, with the same advice.

A log of 0.6.0 cannot say which of its unpins were meant so. None is taken to be, and the operator is asked once more.

**Tests.** The script fails on 0.6.0. `TestOnlyAnUnpinOfWhatIsOutOfReachGivesItUp` catches the planted bug `unpin-gives-up-the-rule`.

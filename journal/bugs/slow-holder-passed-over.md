# A living holder with a dead link was passed over too soon

Script: `test/privileged/copies/slow-holder-passed-over.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One holder dies, and the other's link for copies is down while it answers the leader. One launch fails, and the next takes the older step after twice `--restore-wait`, and not 20 times. The lead was seen with a slow link; this cuts it.

**Cause.** Only holders that lost packets got the long wait. One whose link for copies was wholly down got a single trial.

**Fix.** Trials go on for 20 times `--restore-wait` for every holder that has a session. `TestARestoreFallsBackOnlyFromHoldersThatAreStillOutOfReach` demanded the early fall-back, and now demands that it comes after 19 times and by 22.

**Cost.** If the link stays down, the job waits 10 minutes by default, and not one. The holder's drain may end that wait sooner.

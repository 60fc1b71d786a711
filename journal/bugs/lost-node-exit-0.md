# A job that a node's death had killed was reported as finished

Script: `lost-node-exit-0.sh`. A model that tested the launcher found it.

**How it showed.** The job was `mpirun ./model | tee log`, so its status was tee's. A node died at step 33 of 200, and `kedge run` exited with 0.

**Cause.** Ranks that had not closed were excused whenever a node was lost, in case only the news of their closing had been lost with it.

**Fix.** An exit with 0 beside a lost node is a finish only if the leader knows the run, and does not hold it to be broken. Otherwise it is a
lost node like any other, and the job is relaunched. The verdict also waits for a node that is down but not yet lost, and ranks that are still
connected make it 70. Giving 70 for the lost node too would have been right, but would stop a campaign for an ordinary fault.

**Tests.** The script, which races, `TestAnExitOf0BesideALostNodeIsRelaunched` and `TestAnExitOf0WithRanksStillRunningIsNoFinish`.

**Cost.** If a node dies just as its ranks close, the job runs once more from its last checkpoint.

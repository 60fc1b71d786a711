# One failed start in an outage stopped the job

Script: `test/privileged/launch/failed-start-in-outage-stops-job.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** The store was down, and a relaunch failed before its restore for a reason of its own. No other launch followed, though the nodes had the checkpoint. It was never released.

**Cause.** [The wait for the store](outage-in-restore-ends-campaign.md) did not ask whether the restore had needed it.

**Fix.** It follows only a launch whose ranks had opened Kedge, and whose checkpoint is not one that only the nodes have.

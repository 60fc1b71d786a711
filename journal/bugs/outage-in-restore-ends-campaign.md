# An outage during a restore counted as the model's crash

Script: `test/privileged/launch/outage-in-restore-ends-campaign.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** The store went down while a new allocation read its checkpoint. After three restores the job gave up with 70, or with `--fall-back` went back behind a sound durable checkpoint.

**Cause.** Every launch that failed by itself was charged as a crash.

**Fix.** The supervisor notes whether the store was down at any time before a launch had restored. Such a failure is no crash, so it counts against no node and no checkpoint. The next launch waits for the store, and after `--node-wait` the job stops with 75 and is requeued.

The first form made every launch wait for the store, and `racks-come-back` then hung: its job is launched again for a checkpoint that is whole on the nodes. So the wait follows only a launch that has failed by itself, and ends if a restore would take a checkpoint that only the nodes have. A real crash before the restore of a durable checkpoint still waits out an outage.

# A pin that comes as the job ends is left behind

Script: `test/e2e/pins/pin-as-the-job-ends.sh`. A model found it in [a record of random faults and commands](../checking-release-0.7.0.md), once in 22 records.

**How it shows.** The operator pins a checkpoint that is only saved, after the job has finished. `kedge run` exits with 0, and the store lacks the pin, against promise 13. A retry of a finished leg then gives 0 too, and not 7.

**Cause.** `kedge run` looks at the pins once after its last drain. It then puts the outputs in place, records the leg and ends its agents, which took about 2 s on an overloaded machine. The leader accepts pins until it ends. The retry asks only about checkpoints that have reached the store.

**What remains true.** `kedge pin` says that the checkpoint is not in the store yet. `kedge list` shows the pin as lost, and its copies stay on the nodes' disks, where a later allocation on those nodes can drain them.

**Open.** A second look would only narrow the window. To close it, the leader must refuse such pins from the last drain on. That was found minutes before the code was frozen, and was not tried.

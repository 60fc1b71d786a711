# A pin that came as the job ended was left behind

Script: `pin-as-the-job-ends`. A model found it in [a record of random faults and commands](../checking-release-0.7.0.md), once in 22 records.

**How it showed.** The operator pinned a checkpoint that was only saved, after the job had finished. `kedge run` exited with 0, and the store lacked the pin, against promise 13.

**Cause.** `kedge run` looks at the pins once after its last drain. It then puts the outputs in place, records the leg and ends its agents, which took about 2 s on an overloaded machine. The leader accepted pins until it ended.

**Fix.** A second look would only narrow the window. The drain after which the agents end now says so, and in the step that answers it the leader logs an `ending` event. From then until the next run, it refuses any command that would pin what the store lacks, `kedge rollback --pin-newer` included. The log puts the two in order, so a pin is either drained or refused. Agents that have lost their launcher ask for their drain in the same way.

**Test.** The script, and `TestAfterTheLastDrainOnlyWhatIsDurableIsPinned`, which changes the leader in between.

**Cost.** Such a pin has to be given again, to agents on the same nodes.

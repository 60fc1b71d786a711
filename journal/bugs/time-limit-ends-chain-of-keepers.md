# The time limit ended a chain while its keepers gathered

Script: `test/privileged/slurm/time-limit-ends-chain-of-keepers.sh`. A model found it in release 0.7.0.

**How it showed.** After the warning of its limit, a job got Slurm's `SIGTERM` while its keepers gathered. It said that it had gone on outside the chain, and was not requeued.

**Cause.** At a [second signal](second-signal-ends-donors.md), a donor dropped the result with which it had parted, and named the keepers as its heir.

**Fix.** A second signal no longer changes a donor's wait or its result.

**Cost.** None.

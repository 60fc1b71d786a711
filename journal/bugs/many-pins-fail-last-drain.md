# Very many pins fail the last drain

Script: `test/privileged/pins/many-pins-fail-last-drain.sh`. A model found it.

**How it shows.** Each pin costs every start and every last drain about two operations of the store. Once that passes `--node-wait`, a finished job whose checkpoints are all durable ends with 1. With more pins it gives up before its launch. By default that takes about 3,000 pins at 100 ms an operation.

**Cause.** The leader reads manifests and looks at pins eight at a time, and `kedge run` takes neither for progress.

**Fix.** Small checkpoints are read and looked at up to 64 at a time. Those of 64 bundles or more stay at eight, since their records take memory, and each look already makes 64 calls at once. `kedge run` also counts the pins that have been found, and a claimant's moving lease, as progress.

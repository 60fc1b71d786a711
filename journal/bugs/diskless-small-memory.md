# A diskless node with 2.65 times its state could not save

The agent refused the first checkpoint unless it could hold `--keep` + 1 raw checkpoints with their replicas, even in one domain, where it holds no replicas.
A model that tested as a user found it.

Fixed: only a node that cannot hold one snapshot refuses, and the leader chooses [how the job saves](../diskless-rules.md).

- `test/e2e/diskless/small-memory.sh` is the case itself.
- `test/e2e/diskless/told-at-the-start.sh` has two racks and 1.25 states.
- `test/e2e/diskless/full-node-is-blamed.sh` checks that a skip for the drain's copy counts against no node.
- In `test/privileged/diskless`, under cgroup limits: `peak.sh`, `noise.sh`, `thirty-intervals.sh`, `pin.sh`, `node-then-rack.sh`, `stops-compressing.sh`, `compresses-again.sh`, `through-the-store.sh` and `store-down.sh`.

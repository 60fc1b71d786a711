# A refused connection was taken for a dead cluster

Scripts: `refused-node-stops-cluster` and `second-run-other-machine`. A model that tested the control plane found both.

**How it showed.** One idle node behind a firewall that resets connections claimed an epoch, the others claimed it back, and so on, with no save in
between. A one-machine job that was submitted twice did the same: the second machine found its own loopback port closed, and took the store.

**Cause.** If half of the voters refused connections, an agent claimed at once, without looking whether the lease moved.

**Fix.** Refusals shorten the wait only as far as [the lease's rules](../who-keeps-the-lease.md) allow. Each claim records the machine that made it.

**Tests.** The first two tests of `lapse_test.go` in `internal/control/epoch`, and the scripts.

**Cost.** After most voters are killed, the new epoch starts 1.25 s later. A new allocation on other machines waits out the lease, 8 s in a small
cluster, even if the last one ended in order. Each log entry has 10 more bytes.

# neighbour-deletes-last-copy

Script: `test/privileged/copies/neighbour-deletes-last-copy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (a purge, then another job).

**How it showed.** A pin's file is purged from the store after its job has ended. Another job deletes the nodes' copies for room, and the first cannot resume.

**Cause,** by the finder's reading. The list of durable bundles is believed with no look at their store (internal/node/tier/space.go:130).

**Fix.** None has been tried yet, and the script is expected to fail.

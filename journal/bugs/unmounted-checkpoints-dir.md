# Agents drained into a bare `checkpoints/`

Script: `test/privileged/store/unmounted-checkpoints-dir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Worse than the lead: besides calling a good pin lost, agents drain into the bare mount point, and call that durable. With the mount back, and after `recover`, other nodes resume from step 20 and not 40.

**Cause,** by the finder's reading. control/storejob/patrol.go:38 and the drains know the store only by its log.

**Fix.** A store whose `checkpoints/` is a mount of its own gets a mark on each side of the mount point. With only the outer one in sight, and nothing mounted, the store counts as down.

**Test.** The script, which fails on 0.5.0.

**Cost.** Two `statx` for each directory that a drain makes, and a `stat` for each name under `checkpoints/` that is missing.

**Elsewhere.** See [A store's identity](../store-identity.md).

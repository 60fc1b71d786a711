# stale-list-costs-last-copies

Script: `test/privileged/copies/stale-list-costs-last-copies.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (three faults).

**How it showed.** A pin's file is purged from a store that takes no bundles, Kedge notices, and the power is cut. Another job on the same `--dir` then deletes the pin's last copies.

**Cause,** by the finder's reading. node/tier/space.go:29-38 does not sync the removal or shrinking of the list.

**Fix.** None has been tried yet, and the script is expected to fail.

# purge-then-release

Script: `test/privileged/copies/purge-then-release.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A pin's file is purged while two nodes have it. Two saves later they drop it unlooked, and it is lost.

**Cause,** by the finder's reading. control/coordinator/collect/collect.go:105 looks only for earlier epochs.

**Fix.** None has been tried yet, and the script is expected to fail.

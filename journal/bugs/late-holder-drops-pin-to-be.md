# late-holder-drops-pin-to-be

Script: `test/privileged/copies/late-holder-drops-pin-to-be.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (28 nodes, some late).

**How it showed.** What `rollback --pin-newer` was to keep is gone, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/collect/collect.go, `garbage`: copies with no record are strays.

**Fix.** None has been tried yet, and the script is expected to fail.

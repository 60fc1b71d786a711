# slow-holder-passed-over

Script: `test/privileged/copies/slow-holder-passed-over.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One holder dies, and the other's link for copies is down while it answers the leader. One launch fails, and the next takes the older step after twice `--restore-wait`, and not 20 times. The lead was seen with a slow link; this cuts it.

**Cause,** by the finder's reading. control/coordinator/restores/reach.go:73 gives the long wait only to holders that are judged lossy.

**Fix.** None has been tried yet, and the script is expected to fail.

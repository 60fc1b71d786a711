# A job with a full store could not be stopped

Script: `test/privileged/launch/full-store-ignores-stop.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With a full store and one domain, a job with `--stop-wait 3s` still runs 80 s after SIGTERM.

**Cause,** by the finder's reading. supervisor/stop.go:198.

**Fix.** Bytes that a failing store is sent again are no headway. A job that waits in Kedge is excused from `--stop-wait` only until the store has failed, with no headway, for `--node-wait`. The last drain then ends by the same rule.

**Cost.** A job with disks and no deadline no longer waits for room without end. Its copies stay on the nodes.

# damaged-log-unpins

Script: `test/privileged/store/damaged-log-unpins.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (log entries are empty).

**How it showed.** `recover` pins nothing if the log is damaged, though it pins all if it is missing. Retention deletes the operator's pin.

**Cause,** by the finder's reading. control/epoch/salvage.go:268 and :127, which assume that only one entry was lost.

**Fix.** None has been tried yet, and the script is expected to fail.

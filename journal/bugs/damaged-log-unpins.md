# `kedge recover` lost the pins of a damaged log

Script: `test/privileged/store/damaged-log-unpins.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (log entries are empty).

**How it showed.** `recover` pins nothing if the log is damaged, though it pins all if it is missing. Retention deletes the operator's pin.

**Cause,** by the finder's reading. control/epoch/salvage.go:268 and :127, which assume that only one entry was lost.

**Fix.** With no agents running, `kedge recover` always pins every whole checkpoint that it lists. A log that has lost more than one entry is also treated as one from another time.

**Test.** The script, which fails on 0.5.0.

**Cost.** The operator has to unpin what is not needed.

**Elsewhere.** See [What `kedge recover` assumes](../recover-doubts-history.md).

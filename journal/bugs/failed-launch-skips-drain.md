# A launch that could not start skipped the last drain

Script: `test/privileged/launch/failed-launch-skips-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a cleaner has emptied TMPDIR, a relaunch cannot write its host list. `kedge run` exits with 1, with no drain, no word of the pin, and no requeue. The store has only step 1, also with `--diskless`.

**Cause,** by the finder's reading. runner.go:90 drains only if `err == nil`. Every error that `supervise` returns, such as at :247, skips it.

**Fix.** `kedge run` drains after an error too. A relaunch that cannot start counts as a failure, and each launch makes the scratch directory again. See [One way out](../one-way-out.md).

**Cost.** An error is reported only after the drain.

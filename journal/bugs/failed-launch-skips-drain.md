# failed-launch-skips-drain

Script: `test/privileged/launch/failed-launch-skips-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a cleaner has emptied TMPDIR, a relaunch cannot write its host list. `kedge run` exits with 1, with no drain, no word of the pin, and no requeue. The store has only step 1, also with `--diskless`.

**Cause,** by the finder's reading. runner.go:90 drains only if `err == nil`. Every error that `supervise` returns, such as at :247, skips it.

**Fix.** None has been tried yet, and the script is expected to fail.

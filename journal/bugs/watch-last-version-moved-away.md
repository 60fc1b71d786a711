# watch-last-version-moved-away

Script: `test/privileged/watch/watch-last-version-moved-away.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The script at once moves the last version to its results. Status 0, and the checkpoint is the version before.

**Cause,** by the finder's reading. A missing file hides a rename that was heard (watched/fixed.go:58).

**Fix.** None has been tried yet, and the script is expected to fail.

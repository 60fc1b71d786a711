# watch-last-version-moved-away

Script: `test/privileged/watch/watch-last-version-moved-away.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The script at once moves the last version to its results. Status 0, and the checkpoint is the version before.

**Cause,** by the finder's reading. A missing file hides a rename that was heard (watched/fixed.go:58).

**Fix.** The renames are counted even if the file has gone. If the program has ended, and more were heard than saved, the job ends with 70 and says to copy the file.

**Test.** The script failed before the fix.

**Cost.** A script that moves its last file at once must copy it instead.

# import-drops-ranks

Script: `test/privileged/store/import-drops-ranks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An export whose `checkpoint.json` has one bit changed, from 3 ranks to 2, is imported with no `--edited`, and lacks its last rank.

**Cause,** by the finder's reading. internal/ops/archive/import.go:193-194 checks the total only for old exports, and no rank's `contents.json` has the count.

**Fix.** None has been tried yet, and the script is expected to fail.

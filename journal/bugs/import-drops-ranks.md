# An import left out the last rank

Script: `test/privileged/store/import-drops-ranks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An export whose `checkpoint.json` has one bit changed, from 3 ranks to 2, is imported with no `--edited`, and lacks its last rank.

**Cause,** by the finder's reading. internal/ops/archive/import.go:193-194 checks the total only for old exports, and no rank's `contents.json` has the count.

**Fix.** An export that has a directory for one more rank than its summary gives is refused.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** Too high a count failed already, and each rank's contents have the ID and the step.

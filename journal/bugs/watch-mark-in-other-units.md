# A mark in other units left a gap in the output

Script: `test/privileged/watch/watch-mark-in-other-units.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, with a user's mistake.

**How it showed.** Rows are in hours and sets in steps. After one crash the job ends with 0, and its output lacks four rows.

**Cause,** by the finder's reading. internal/launch/watched/cuts.go:53: nothing compares the first record after a restore with the first that was cut.

**Fix.** The restore remembers the labels that it cuts. If the program goes on with a later one of those than the first, the job ends with 70 before any save, and the rows are still in the cut. The cost is one such end for a user who has just made the output rarer. If the launch dies before its first set, the next one lacks that evidence.

# watch-mark-in-other-units

Script: `test/privileged/watch/watch-mark-in-other-units.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, with a user's mistake.

**How it showed.** Rows are in hours and sets in steps. After one crash the job ends with 0, and its output lacks four rows.

**Cause,** by the finder's reading. internal/launch/watched/cuts.go:53: nothing compares the first record after a restore with the first that was cut.

**Fix.** None has been tried yet, and the script is expected to fail.

# A thawed rank renames the live output over a finished month

Script: `test/privileged/watch/thawed-rank-renames-live-output.sh`. A model found it, as a tester.

**How it shows.** A node freezes just before its rank renames `log` to `january`. The next launch does so, and begins a new `log`. The old rank wakes, and renames that over the month. The job ends with 0, and `january` has only February's first row. Release 0.6.0 does the same. The month's rows are still in `kedge-live-ID` here, since the file was hidden, but the log calls them packed or moved away.

**Cause.** Hiding keeps an old rank from opening a name. A rename changes only the directory, so it would work on a link too.

**Why it is open.** As for [a new output](thawed-rank-appends-to-new-month.md), the old rank would have to lose its way to the directory.

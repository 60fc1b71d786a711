# A thawed rank renames the live output over a finished month

Script: `test/privileged/watch/thawed-rank-renames-live-output.sh`. A model found it, as a tester.

**How it shows.** A node freezes just before its rank renames `log` to `january`. The next launch does so, and begins a new `log`. The old rank wakes, and renames that over the month. The job ends with 0, and `january` has only February's first row. Release 0.6.0 does the same. The month's rows are still in `kedge-live-ID` here, since the file was hidden, but the log calls them packed or moved away.

**Cause.** Hiding keeps an old rank from opening a name. A rename changes only the directory, so it would work on a link too.

**Why it stayed open.** As for [a new output](thawed-rank-appends-to-new-month.md), the old rank would have to lose its way to the directory.

**The design that was planned.** Run each launch in a working directory of its own, which has the outputs, and which the next launch empties and removes. An old rank's relative names then lead nowhere, for opens and renames alike. Absolute names would have to lead through the gate in `/dev/shm`. Until then, the end of a launch could fail if a hidden file with saved rows has lost its link to another output's file.

**The fix.** The watchers hear the name that a hidden output is given. If that name later has a plain file with later records, and no link to the hidden file is left, the link is put back and the job returns to its checkpoint.

**What remains.** Once the launch has ended, or if it began the month itself, no second copy exists, and nothing keeps an old rank from the directory: `test/privileged/watch/thawed-rank-renames-after-relaunch.sh` is open. See [observing instead of guessing](../observing-users-files.md).

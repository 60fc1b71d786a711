# A rank on a lost node renames a log over a finished month

Script: `test/privileged/watch/thawed-rank-renames-after-relaunch.sh`. A model wrote it for what an earlier fix has left.

**How it showed.** The old rank wakes two launches later, and renames the live log over the month. The job ends with 0 without that month.

**Cause.** Only the launch that hid and finished the month [can mend that](thawed-rank-renames-live-output.md).

**Why it is open.** A right program that keeps one old log, and renames each new one over it, leaves the same names and bytes, and its old log must not come back. A rename needs only the directory, which a user cannot take from a process on another machine. [A directory for each launch](../a-directory-for-each-launch.md) was built in two forms. Each made this script pass, and each broke right jobs, so both were taken out.

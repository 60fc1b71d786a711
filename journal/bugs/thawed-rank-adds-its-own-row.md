# A rank on a lost node adds its own row to a new month

Script: `test/privileged/watch/thawed-rank-adds-its-own-row.sh`. A model wrote it for what an earlier fix has left.

**How it showed.** The old rank wakes, and appends a row that differs from the live rank's. The job ends with 0, and has that step twice.

**Cause.** A file that the live launch begins is [not hidden](thawed-rank-appends-to-new-month.md), and only a copy of a row or a falling label gives an intruder away.

**Why it is open.** A right program that writes two different rows for one step leaves the same file, and no node hears who appends on another. So no check can tell them apart, and only a fence could help.

**Attempt.** [A directory for each launch](../a-directory-for-each-launch.md) was built in two forms. Each made this script pass, and each broke right jobs, so both were taken out.

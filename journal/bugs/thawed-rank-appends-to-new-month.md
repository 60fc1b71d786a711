# A thawed rank appends to an output that the live launch has begun

Script: `test/privileged/watch/thawed-rank-appends-to-new-month.sh`. A model found it, as a tester.

**How it shows.** A node freezes just before a month's first row. The next launch begins that month, and the old rank wakes and adds the same row. It comes twice, with status 0. Release 0.6.0 does the same, since it had no count of records for a new file.

**Cause.** Only the names that exist at the restore are hidden, and a repeated label is no fall.

The first try froze the node one row later, and was right: the restore cut the new month to nothing, left it in place, and so hid it. Losing the count of records therefore cost less than [was feared](../watched-outputs-by-rule.md#hiding-the-name).

**Why it stayed open.** The watcher could hide a new file at its next listing, but the old rank may have written to it, or made it, by then. Only a directory of the launch's own would close that gap, and the program names its files itself.

**The design that was planned.** The working directory for each launch that [the rename](thawed-rank-renames-live-output.md) needs would cover this too.

**The fix.** An old rank computes the same steps, so its row makes a label fall or repeat. In a launch that hides, a repeat in a file that is not hidden now ends the launch, as a fall does, and the next one hides that file. A repeat in a hidden file shows that the program writes such records itself, and turns the test off for that pattern.

**What remains.** This notices the row, and does not prevent it. A row that differs from the live one, as by a clock, is not noticed: `test/privileged/watch/thawed-rank-adds-its-own-row.sh` is open. To count every repeat was tried, and stopped right programs, as below. See [observing instead of guessing](../observing-users-files.md).

**What the fix broke.** A model that tested it found that a program with two rows for each step was taken for an intruder at every launch that began its file: `test/e2e/watch/rows-of-one-step-taken-for-old-rank.sh`. No hidden file was there to show its habit. A repeat now counts only on evidence: a hidden file of the pattern has had records and no repeat, and the new record is a copy of the one before. Hidden files are read first.

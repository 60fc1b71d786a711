# A dead disk's list of files to delete grew without end

It was a lead from reading the fix for [readonly-leaks-disk](readonly-leaks-disk.md), and no release had it. It was shown by a unit test, and not on a real disk.

**How it showed.** Each try at a disk that can neither make, delete nor look up a file added two names to the list. A node that has nowhere else for its copy
tries every second, and goes through the whole list every 10 s.

**Cause.** A file that may exist has to stay on the list, and a dead disk cannot say that one does not.

**Fix.** Once 64 names are on the list, a new file fails with the disk's last error before it gets a name. The list empties when the disk deletes again.

**Test.** `TestADeadDiskLeavesOnlySoMuchLitter`.

**Cost.** A disk that comes back may be refused for 10 s more, until the next sweep.

# A change in the middle of an output blocked the restore

Script: stale-sum-blocks-restore. A model that tested the fixes to watched sets found it. Release 0.3.0 resumed such a job.

**How it showed.** A program filled in five bytes in the middle of its `--output`. Later sets were saved with no word, and after a crash the restore refused the file.

**Cause.** [The running sum](watched-output-middle.md) was carried on if the file's two ends were unchanged, so it still described the old bytes.

**Fix.** At each set, the watcher sums an output that has changed anew from its start, and the mark gets the new sum. If that differs twice in a row, the job is ended with the reason, as for a change at the ends.
To trust a file with the same inode was rejected: `cp` keeps the inode, and the sum is there to stop another experiment's file.

**Tests.** The script, and `sums_test.go` in `internal/launch/watched`.

**Cost.** A node reads up to 1 GiB more of its outputs for each set, and the set's save waits for that.

**Not covered.** A node with more output than that takes a set for each GiB to notice. A restore still refuses a file that was changed after the set, since the bytes of that time are gone.
The library's sum is still only carried on, since a rank would pay for the reading, and the manual allows it only to append.

# big-sectors

Script: `big-sectors`. A model that tested Kedge's assumptions about its site found it.

**How it showed.** On a disk with 16 KiB sectors every write failed with EINVAL, and nothing was ever saved.

**Cause.** Files were opened for direct I/O in blocks of 4 KiB, whatever the disk needed.

**Fix.** The agent asks `statx` for each file's alignment, and uses the page cache where that is over 4 KiB. Linux has told it since 6.1, and
could not mount such a disk before 6.12.

**Test.** The script.

**Cost.** On such disks, copies pass through the page cache.

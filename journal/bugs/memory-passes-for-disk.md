# memory-passes-for-disk

Script: `test/privileged/copies/memory-passes-for-disk.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--dir` is on an overlay whose hidden upper layer is ext4 in memory. It is accepted, and a power cut loses the saved checkpoint.

**Cause,** by the finder's reading. base/medium/medium.go:99 takes any file system that maps extents for a disk.

**Fix.** None has been tried yet, and the script is expected to fail.

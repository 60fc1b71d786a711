# An overlay on a hidden RAM disk passed for a disk

Script: `test/privileged/copies/memory-passes-for-disk.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--dir` is on an overlay whose hidden upper layer is ext4 in memory. It is accepted, and a power cut loses the saved checkpoint.

**Cause.** Any hidden upper layer that maps extents was taken for one.

**Fix.** The layer's size shows through, and sysfs lists the kernel's block devices even in a container. Each writable one that is large enough must be a disk, or the user must vouch. To refuse every hidden layer would refuse every container.

**Cost.** A container whose disk is no larger than some RAM disk or hidden loop device of its host needs `KEDGE_LOOP_IS_DISK=1`.

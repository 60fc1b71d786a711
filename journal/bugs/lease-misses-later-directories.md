# The lease misses a rank that is three directories ahead

Script: `test/bugs/review/lease-misses-later-directories.sh`. A model that tested [the lease](../fence.md) found it. It is open, and 0.3.0 has no lease.

**How it showed.** A program had a directory for each day. A rank that was cut off was never held, and the job ended with 0 and a step twice.

**Cause.** A launch claims only the directories that it has at its restore. The old rank watches its first and its last three, and so no longer the checkpoint's.

**Why it is open.** No fix was built. A rank should drop no directory until a checkpoint without it is saved, but [each one slows a renewal](lease-starves-on-slow-fs.md).

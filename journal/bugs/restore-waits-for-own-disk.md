# restore-waits-for-own-disk

Script: `restore-waits-for-own-disk`. A model that tested the node's data path found it.

**How it showed.** With the documented `--memory` and sound disks of 40 MB/s, a job that crashed just after a save failed to restore, with `KEDGE_ENOROOM`.

**Cause.** The compressed snapshot cannot be unpacked in its buffer while that is being written to the disk, and there is no room for a second
buffer. The restore waited only `--restore-wait`, and the write even gave way to it.

**Fix.** A restore waits for room for as long as a bundle gets further on its way out of the buffers, and the write does not give way to a
restore that waits. Unpacking straight to the rank would avoid the wait. It needs a change in the protocol with the libraries, and was not tried.

**Tests.** The script, and `TestARestoreWaitsForRoomWhileABundleIsLeavingTheBuffers`.

**Cost.** Such a restore starts only when the node's own copy is on its disk.

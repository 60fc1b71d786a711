# A sick node that has nobody to hand its copy to

Scripts: `lone-sick-node-restore` and `lone-sick-node-saves`. The fix for [sick-disk-two-racks](sick-disk-two-racks.md) left this as a known
issue, and the model that fixed it wrote the scripts.

**How it showed.** On two nodes with the documented `--memory`, one disk hung, and the job crashed. Every restore failed with `KEDGE_ENOROOM` until the drain
had ended. With a disk of 2 MB/s, which could take a copy in 13 s, nothing was saved after the first checkpoint.

**Cause.** The node's copy had to stay in the rank's buffer. It was compressed, and a restore would not unpack it while a write or a push might read it.
And the node gave up every write that stalled for 5 s, though the copy had nowhere else to go, so no write ever ended.

**Fix.** A stalled write goes on until the copy has really gone elsewhere. If a restore waits for room and no peer can take the copy, the node gives up
the write, and unpacks the copy where it lies. The restore then uses that buffer, and later writes and pushes take the raw chunks. A peer checks each chunk, so it refuses one that changed on its way.

**Tests.** The scripts, and `TestARestoreUnpacksACopyThatCannotLeaveItsBuffer`.

**Cost.** After such a restore the sick disk starts again, with more bytes to write.

**What is left.** Such a node saves only as often as its disk or the store takes a copy. No fix is possible: its one buffer is the second domain of the
newest checkpoint, so a snapshot into it would break promise 1. For the same reason, a restore there still waits if it needs other bytes than the buffer has, as after a rollback.

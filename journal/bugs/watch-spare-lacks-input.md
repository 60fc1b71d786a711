# A spare that lacked the input made the job start cold

Script: `test/privileged/watch/watch-spare-lacks-input.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The input set is on the nodes' disks, and a node dies before the first save. All ranks are then told step 0, start cold, and end with 0.

**Cause,** by the finder's reading. A set that lacks a rank gives an empty label and no error (watched/start.go:26). The spare has no note, and the launcher does not remember the first launch's start.

**Fix.** The store [records the input](../the-input-in-the-store.md), and a launch that finds another is refused.

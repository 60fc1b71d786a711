# Damage on a read-only disk was forgotten at a restart

Script: `test/privileged/copies/damage-mark-window.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Damage is found on a disk that has turned read-only, while the other holder is paused. After a restart it is forgotten, and the loss of one node loses the checkpoint.

**Cause.** The only lasting note was a mark on that same disk.

**Fix.** Each agent verifies the files that the store lacks, 16 MiB every 10 s, and reports damage as any read does. It first verifies those that it found at its start, 16 times as fast. So the damage is found again with no note.

**Cost.** After a start, a node reads its undrained files once, at 27 MB/s. Until then, a damaged one with no mark still counts.

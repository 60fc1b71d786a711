# Commit records took a full disk past its cap

Scenario: `full-cap`. A model found it while porting that scenario to pins that wait for room.

**How it showed.** Waiting calls fill the last gaps under `--disk`. In 5 runs of 5, some node's files then came to 16 to 70 kB more than its 48 MiB, against promise 7.

**Cause.** The first guess was a race between the sampler and a reused file. A listing showed that the bundles were under the cap, and that nothing counted the rest:
a block for each of 15 commit records, and three small files. The default cap leaves a tenth of the disk, so only a given one is passed.

**Fix.** Bundles leave a 256th of a given cap. To count the records that exist would not do, since a record comes after its bundles have taken the room, and cannot be refused.

**What is left.** The share is too small if a kept checkpoint's copies on a node are less than 256 times its record, which for a small job is 1 MiB. That was worked out, and not run.

**The scenario.** It used to wait for a skip from pinned calls. Now the job pins eight checkpoints, and the operator pins more until plain calls are skipped.
After a restore, eight more pinned calls must wait, and all must be saved once the operator unpins.

## What remained in 0.5.0

Script: `test/privileged/stalls/records-pass-disk-cap.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With a tiny state, a node's files take 568 KiB under a `--disk` of 512.

**Cause,** by the finder's reading. Records get a fixed 256th (internal/node/tier/disk.go:28).

**Fix.** None has been tried yet, and the script is expected to fail.

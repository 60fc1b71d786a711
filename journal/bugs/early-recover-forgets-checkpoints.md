# early-recover-forgets-checkpoints

Script: `test/privileged/store/early-recover-forgets-checkpoints.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (directories are away for a while).

**How it showed.** After `recover`, the files come back. `verify` says "There are no checkpoints" with status 0, and the restore suggests `kedge reset`. Nothing says to recover again.

**Cause,** by the finder's reading. control/epoch/salvage.go:104 strikes them off. ops/console/recover.go:41 warns only if the floor fell. `Match` passes unlisted manifests.

**Fix.** None has been tried yet, and the script is expected to fail.

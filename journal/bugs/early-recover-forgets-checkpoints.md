# `kedge recover` struck off checkpoints that were only away

Script: `test/privileged/store/early-recover-forgets-checkpoints.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (directories are away for a while).

**How it showed.** After `recover`, the files come back. `verify` says "There are no checkpoints" with status 0, and the restore suggests `kedge reset`. Nothing says to recover again.

**Cause,** by the finder's reading. control/epoch/salvage.go:104 strikes them off. ops/console/recover.go:41 warns only if the floor fell. `Match` passes unlisted manifests.

**Fix.** A missing checkpoint stays listed as lost, unless the store has a later one than the log knows of. `kedge verify`, a restore or another `kedge recover` finds it again.

**Test.** The script, which fails on 0.5.0.

**Cost.** `kedge verify` gives 7 until the files are back or the job has gone on.

**Elsewhere.** See [What `kedge recover` assumes](../recover-doubts-history.md).

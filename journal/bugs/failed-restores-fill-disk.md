# failed-restores-fill-disk

Script: `test/privileged/outputs/failed-restores-fill-disk.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Each restore that fails for room leaves a hidden copy of the output. The job still fails once the user has made the room that a restore needs.

**Cause,** by the finder's reading. takeover.c:294 removes earlier runs only after both new copies.

**Fix.** None has been tried yet, and the script is expected to fail.

# retried-start-doubles-rows

Script: `test/privileged/outputs/retried-start-doubles-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A script tries its model twice, and the first try dies before any checkpoint. The output has the header and three steps twice. Status 0.

**Cause,** by the finder's reading. The reused run ID is refused only after a checkpoint call; output.c:41 leaves the run's file as it is.

**Fix.** None has been tried yet, and the script is expected to fail.

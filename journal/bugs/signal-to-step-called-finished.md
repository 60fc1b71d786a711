# signal-to-step-called-finished

Script: `test/privileged/launch/signal-to-step-called-finished.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `scancel --signal=USR1 JOB.STEP`, the model leaves at step 3 of 9, and the status is 0.

**Cause,** by the finder's reading. supervisor/signalled.go:11 hears only the agents.

**Fix.** None has been tried yet, and the script is expected to fail.

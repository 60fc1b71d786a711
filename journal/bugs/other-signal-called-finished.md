# other-signal-called-finished

Script: `test/privileged/launch/other-signal-called-finished.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `scancel --signal=URG`, the model leaves at step 3 of 9, and the status is 0.

**Cause,** by the finder's reading. internal/node/agent/signals.go:13: a fixed list.

**Fix.** None has been tried yet, and the script is expected to fail.

# An output that was moved away began anew in silence

Script: `test/privileged/watch/watch-missing-output-begun-anew.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An output that was packed with gzip is begun anew at step 5, with no word and status 0. Promise 15 allows a moved output; only the silence is at fault.

**Cause,** by the finder's reading. internal/launch/watched/marks.go:125: a missing file gives no note.

**Fix.** The restore now names each output that the checkpoint counts and that is gone. It does not refuse, since moving a finished output away is allowed.

# rehearse-keeps-shared-memory

Script: `test/privileged/rehearse/rehearse-keeps-shared-memory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** State that is forgotten in `/dev/shm` is EXACT.

**Cause,** by the finder's reading. rehearse/take.go:136 wipes only TMPDIR.

**Fix.** None has been tried yet, and the script is expected to fail.

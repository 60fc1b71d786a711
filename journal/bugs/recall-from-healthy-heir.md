# recall-from-healthy-heir

Script: `test/privileged/launch/recall-from-healthy-heir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The heir waits 40 s for its outputs' file system. The job is taken back, and the heir exits with 70. No data is lost.

**Cause,** by the finder's reading. internal/launch/supervisor/handover.go:156; runner.go:243 shows no life while it waits.

**Fix.** None has been tried yet, and the script is expected to fail.

# A job was taken back from an heir that waited for a file system

Script: `test/privileged/launch/recall-from-healthy-heir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The heir waits 40 s for its outputs' file system. The job is taken back, and the heir exits with 70. No data is lost.

**Cause,** by the finder's reading. internal/launch/supervisor/handover.go:156; runner.go:243 shows no life while it waits.

**Fix.** `kedge run` goes on asking for the status while it waits for its outputs, which is how the leader knows that it lives.

**Cost.** None.

**Elsewhere.** An heir that really was frozen, and has lost the job, still exits with 70, as any `kedge run` that is replaced does.

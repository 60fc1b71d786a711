# One unreadable `notice` object kept every `kedge run` from launching the job

Script: `test/privileged/store/rotten-notice-stops-job.sh`.

**Found by** a model, as a tester.

**Class.** It is a HANG, and a regression. The trigger is an ordinary fault: a bit rots on the server.

**Promise.** Status 75 means that the same command resumes the job. No checkpoint depends on the notice, and one that is missing or garbled does no harm.

**How it shows.** MinIO answers 503 for that one object. Each `kedge run` says that the store does not answer, waits out `--node-wait`, and exits with 75. `kedge verify` and `kedge recover` both give 0, and mend nothing.

**Cause.** `lastRun` in internal/launch/poster.go takes any failure to read the notice, other than a bad checksum, for an outage of the store. Nothing writes it again before that read has succeeded.

**Release 0.5.0.** It does not have the bug.

**Suggested fix.** If the notice alone fails while the log can be read, as `failsAlone` tests for manifests, treat it as damaged.

**Fix.** A notice that fails twice more while the log can be read counts as damaged, by the test that manifests and leases use.

**Test.** The script, which failed before the fix.

**Cost.** None.

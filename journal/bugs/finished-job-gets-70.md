# finished-job-gets-70

Script: `test/privileged/launch/finished-job-gets-70.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job in two racks finishes near its deadline. It gets 70 for a checkpoint that is "not saved yet", and that the same line calls durable.

**Cause,** by the finder's reading. `doubtFinish` in supervisor/outcome.go judges before the drain.

**Fix.** None has been tried yet, and the script is expected to fail.

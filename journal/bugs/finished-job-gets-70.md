# A finished job got 70 for a checkpoint that was durable

Script: `test/privileged/launch/finished-job-gets-70.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job in two racks finishes near its deadline. It gets 70 for a checkpoint that is "not saved yet", and that the same line calls durable.

**Cause,** by the finder's reading. `doubtFinish` in supervisor/outcome.go judges before the drain.

**Fix.** A last save that is open when the drain must start is judged after the drain. See [A verdict from evidence](../a-verdict-from-evidence.md).

**Cost.** None.

# `kedge recover` left out a pin that was a rollback's source

Script: `test/privileged/store/recover-omits-rollbacks-source.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (the same, after any rollback to a pin).

**How it showed.** `recover` does not list the job's pin, only an old rollback to it, as "found by kedge recover". Unpinning those, as its message says, deletes the pin's data.

**Cause,** by the finder's reading. control/epoch/salvage.go:189: once the newest manifest of a directory is relisted, the log names that directory, so the others are not wanted.

**Fix.** Each manifest is judged against the directories of the log as it was read. A backup over a reset now also counts as a log that does not match, for which all are listed.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** No other test in `wanted` reads what the loop changes, except whether the ID is listed.

# The spare stayed readable after chmod

A model found it in 0.5.0, on the real programs.

**How it showed.** After `chmod 600` of a running job's output, all later rows are still copied to a spare of mode 644, which stays after the job.

**Cause.** It took the rights once, at the restore.

**Fix.** A spare is always for its owner alone. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/spare-ignores-chmod.sh` failed before the fix.

**Cost.** An output that comes back from its spare alone has mode 0600.

**Elsewhere.** `NAME.kedge-old` is private too.

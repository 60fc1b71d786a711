# A model that needs a new file of --output, and writes a title there, stops once with 70

A model noted it as the cost of [a fix](new-file-with-title-never-resumes.md). It was a regression from [the primer](../priming-a-launchs-file.md), and its trigger is any resume.

**How it showed.** After one kill, three launches failed, and the job gave up. It went on when it was run again.

**Cause.** `kedge run` counted as crashes the launches by which the ranks learn that the file must begin empty.

**Fix.** A launch that has changed `NAME.kedge-bare` [is no crash](../priming-a-launchs-file.md#telling-kedge-run).

**Cost** (reasoned). The three launches remain, each up to its first save at most. A model that fails for another reason before its first row gets a launch more than `--max-failures`.

**Test.** `test/privileged/outputs/new-titled-file-stops-job.sh`, which failed before the fix.

**Since 0.6.0.** [A seed](../seeding-a-launchs-file.md) has replaced the primer, and Kedge no longer guesses that a failure came from it. The job prints the command that makes `NAME.kedge-bare`. The script runs that command as printed, and then asks for the same rows as before.

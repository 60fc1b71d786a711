# A model that stops with status 0 if its file exists never resumed

Script: `test/privileged/outputs/quiet-stop-at-primer-never-resumes.sh`. A model that tested [the primer](../priming-a-launchs-file.md) saw this regression.

**Cause.** Only an exit with an error made Kedge suspect the primer, and Fortran's plain `stop` gives 0.

**Fix.** An exit without `kedge_close` counts too.

**Test.** The script, which failed before the fix.

**Cost.** `kedge run` makes no further launch after such an exit, so the job stops once with 70, and goes on when it is run again. One that closes Kedge before it stops still needs `NAME.kedge-bare`.

**Since 0.6.0.** [A seed](../seeding-a-launchs-file.md) has replaced the primer, and Kedge no longer guesses that a failure came from it. The job prints the command that makes `NAME.kedge-bare`. The script runs that command as printed, and then asks for the same rows as before.

# A model that stops with status 0 if its file exists never resumed

Script: `test/privileged/outputs/quiet-stop-at-primer-never-resumes.sh`. A model that tested [the primer](../priming-a-launchs-file.md) saw this regression.

**Cause.** Only an exit with an error made Kedge suspect the primer, and Fortran's plain `stop` gives 0.

**Fix.** An exit without `kedge_close` counts too.

**Test.** The script, which failed before the fix.

**Cost.** `kedge run` makes no further launch after such an exit, so the job stops once with 70, and goes on when it is run again. One that closes Kedge before it stops still needs `NAME.kedge-bare`.

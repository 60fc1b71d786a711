# A script's own option was taken for the shell's -e

Script: `test/privileged/launch/script-option-taken-for-errexit.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: `bash NAME.sh -case gulf`, a stop between two rounds, and then a model that cannot start.

**Promise:** R1 and run.md: a job has failed "if it neither restored nor saved in a job that is unfinished".

**How it shows:** The script has no `set -e`. `kedge run` exits with 0 and says that the job finished, at step 10 of 30.

**Cause:** In the pattern `errexit` (launch/command.go), `\A.{0,40}?sh` also matches the end of the script's name. Any option after it with one dash and an e, such as `-case`, `-name` or `-restart`, then passes for -e.

**Regression:** No. Release 0.5.0 fails too. It is a gap in the fix of stopped-script-called-finished, 400fcfb5.

**Suggested fix:** Anchor that part to the shell's own name, with the prefix of `shellCall`.

**Fix.** Only the options that follow the shell's own name count.

**Test.** The script, which failed before the fix.

**Cost.** None.

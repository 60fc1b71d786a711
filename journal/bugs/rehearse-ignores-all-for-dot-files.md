# `kedge rehearse --ignore '.*'` ignored everything

Script: `test/privileged/rehearse/rehearse-ignores-all-for-dot-files.sh`.

**Found by** a model, as a tester.

**How it showed.** A bad restart gave 22, with a wrong reason.

**Cause.** A pattern also counts for the directories above a name, and the last of those is `.`.

**Fix.** No wildcard matches `.` or `..`.

**Test.** The script, which failed before the fix.

**Cost.** None.

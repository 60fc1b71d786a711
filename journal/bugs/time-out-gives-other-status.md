# `kedge recover` and `kedge doctor` reported a time-out as something else

Script: `test/e2e/store/time-out-gives-other-status.sh`.

**Found by** a model, from a lead.

**How it showed.** They exited with 3 and 11, and not with 6.

**Cause.** The search for a leader ends with its own error, and the doctor counted a check that was cut short as failed.

**Fix.** Both exit with 6 once their time is up.

**Test.** The script, which failed before the fix.

**Cost.** None.

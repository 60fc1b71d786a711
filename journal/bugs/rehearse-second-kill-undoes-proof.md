# A rehearsal's second resume undid what the first had proven

Script: `test/privileged/rehearse/rehearse-second-kill-undoes-proof.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain use: a short job with `{step}` labels that maps its restart file for writing.

**Promise:** `kedge rehearse` exits with 0 if the restart is exact.

**How it shows:** The first resume proves the restart. The second is from the job's first checkpoint, and agrees too. The status is 22, since the job "was not seen to read its restart files".

**Cause:** `judge` (rehearse/rehearse.go) now applies all of `lacking` to the second resume. A labelled job needs no witnessed read only if `notFirst`, and the second kill is one checkpoint earlier.

**Regression:** Yes, from 9d4536f4. Release 0.5.0 says EXACT.

**Suggested fix:** Apply only the tests for a fixed name to the second resume, or let it inherit `notFirst` from the first.

**Fix.** The second resume inherits the first one's proof that a job with labels does not start over.

**Test.** The script, which failed before the fix.

**Cost.** None.

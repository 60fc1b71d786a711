# A colleague's directory in the store stopped the job

A model found it in 0.5.0, on the real programs.

**How it showed.** In such a store, a colleague's private directory `outputs-2027` keeps the job from launching. The status is 75, and the message says that the store "does not answer".

**Cause.** `kedge run` took every `outputs-*` in the store for one of the job's rolls.

**Fix.** It passes over those of other users, and refuses to launch if its own roll is another user's. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/colleague-directory-stops-job.sh` failed before the fix.

**Cost.** One look-up for each roll.

**Elsewhere.** The same check serves the roll that a job with a bucket keeps in its working directory.

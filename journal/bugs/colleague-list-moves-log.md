# A colleague's list made kedge run move the store's log

A model found it in 0.5.0, on the real programs.

**How it showed.** In a store that is open to the group, which Kedge accepts, a colleague adds `outputs-0/` with links. The owner's `kedge run` moves every file that they name, here the store's whole log, and the job fails.

**Cause.** `kedge run` took every `outputs-*` in the store for one of the job's rolls.

**Fix.** It passes over those of other users, and refuses to launch if its own roll is another user's. See [rule 5](../where-saved-rows-are.md).

**Test.** `test/privileged/access/colleague-list-moves-log.sh` failed before the fix.

**Cost.** One look-up for each roll.

**Elsewhere.** The same check serves the roll that a job with a bucket keeps in its working directory.

# `kedge ensemble` shows a member as finished after a rollback, or after a drain of a failed one

Script: `test/privileged/ensemble/unfinished-member-shown-finished.sh`.

**Found by** a model that tested the system.

The class is WRONG, as a false report, and the trigger is plain use.

**Promise.** `kedge ensemble` shows the members' states, and a member counts as finished only "until its command or store changes" (docs/reference/ensemble.md).

**How it shows.** A finished member is rolled back from step 20 to step 10. Another has given up, and the operator gives `kedge drain --wait` under its `kedge run`. `kedge ensemble` shows both as finished, with no problem, so nothing tells the operator that they have work left.

**Cause.** `ensemble.Look` takes any card with a mark for finished, and nothing compares that mark with the store. `runner.leave` also writes such a card when the command was only an errand.

Release 0.5.0 has it too.

**Fix.** An errand writes no card of a finish. A member is shown as finished only while its store has not gone on since its last notice.

**Test.** The script, which was expected to fail before the fix.

**Cost.** None.

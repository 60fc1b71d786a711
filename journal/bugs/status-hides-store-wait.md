# `kedge status` did not say that a restore was held up by the store

Script: `test/privileged/store/status-hides-store-wait.sh`.

**Found by** a model, from a lead.

**How it showed.** It said that nothing becomes durable, while the whole job stood still.

**Cause.** No line was about a run that has yet to restore.

**Fix.** While the store fails, the status says that of such a run. It says "may be waiting", since the ranks may also be slow to ask.

**Test.** The script, which failed before the fix.

**Cost.** None.

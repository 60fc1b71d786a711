# The archive command passed over a month that waited for the store

Script: `test/e2e/export/archive-omits-waiting-month.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** While a month of the rule was saved and not yet durable, `kedge archive --kept` exited with 0 and did not name it. It could also pin a later step in its place.

**Cause.** The store's log lists the pins that wait, but not the months.

**Fix.** With `--kept` the command first asks the leader, names each month that is owed, and takes no stand-in for it.

**Cost.** If agents were killed, the command waits about 10 s for a leader. With no leader in reach it still cannot know.

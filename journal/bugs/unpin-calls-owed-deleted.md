# An unpin without agents called a checkpoint deleted that the nodes still kept

Script: `test/e2e/pins/unpin-calls-owed-deleted.sh`. A model found it on the real programs. Release 0.6.0 has it too.

**How it showed.** `kedge run` failed for a checkpoint of the rule that was out of reach, and had been unpinned earlier. With no agents, `kedge unpin` then said "Nothing else kept it, so it is deleted." The next run failed for it again, and it became durable once its nodes were back. Nothing was lost.

**Cause.** The command took any checkpoint that was neither pinned nor in the store for one that it had just deleted.

**Fix.** It says so only of one that the store had before the command. Of any other it says that giving it up takes agents, and `--json` gives the state `unknown` unless it was pinned.

**Test.** The script failed before the fix, and its control passed.

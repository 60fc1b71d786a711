# A set with no `--done` file was saved at the exit

Script: `test/e2e/watch/unmarked-set-saved-at-exit.sh`. A model found it on the real programs, before any release. It came with the fix for [the set before the last](month-before-last-never-saved.md).

**How it showed.** The writer of the last set but one was killed, and the model ended with 0. That torn set became durable, and pushed out a whole one.

**Cause.** The exit stood in for the `--done` file of every set, which was harmless while only the newest was saved.

**Fix.** The exit stands in only for the last set's. The same now holds for a set of step 0, one that lacks ranks, and one whose output has gone unseen.

**Cost.** None.

# A slow last save missed the deadline

Script: `test/privileged/deadline/slow-save-misses-deadline.sh`. A model found it.

**How it showed.** If a save took much longer than the margin before a deadline, `kedge run` ended after it, where a scheduler would have killed it with its last checkpoint unsaved. In a long allocation that took saves of over 3 minutes.

**Cause.** The stop allowed for the drains, one step and a fixed margin, and nothing for the last save.

**Fix.** The leader says how long the slowest node is at work on a save, and the stop allows 1.5 times that for each open save and for the last. [The lead before a deadline](../the-lead-before-a-deadline.md) has the design. `TestTheLeadIsTheSumOfWhatIsLeftToDo` has the sums.

**Cost.** None while a save takes less than a third of the margin, which is 40 s in a long allocation. A job with slower saves stops sooner by up to half of a save more than it needs.

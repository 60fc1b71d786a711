# `kedge run` forgets a dead rank after 10 s

Script: dead-rank-forgotten, which is **open**. A model that tested the last fixes to `kedge run` found it. 0.3.0 does the same.

**How it showed.** Two ranks on two nodes took a step of 10 s and saved it. Rank 0 was killed behind a wrapper that stayed, and rank 1 went silent. After 70 s the job had not been relaunched.
With a step of 1 s it was relaunched after 5 s. No data is lost.

**Cause.** `pulse.hang` waits for twice the longest step after a death. An agent drops a run that has no rank left on its node after 10 s, and `pulse.update` then forgets the death.
Only the rule for plain silence is left, which takes 10 minutes at least, and does not hold before the second save unless `--hang-after` is given.

**No fix was built.** `kedge run` could remember the death while other ranks stay connected. But that would also end a right job in which one node's ranks leave without `kedge_close`, and the others then work on in silence.

# `kedge run` forgets a dead rank after 10 s

Script: dead-rank-forgotten. A model that tested the last fixes to `kedge run` found it. 0.3.0 does the same.

**How it showed.** Two ranks on two nodes took a step of 10 s and saved it. Rank 0 was killed behind a wrapper that stayed, and rank 1 went silent. After 70 s the job had not been relaunched.
With a step of 1 s it was relaunched after 5 s. No data is lost.

**Cause.** `pulse.hang` waits for twice the longest step after a death. An agent drops a run that has no rank left on its node after 10 s, and `pulse.update` then forgets the death.
Only the rule for plain silence is left, which takes 10 minutes at least, and does not hold before the second save unless `--hang-after` is given.

**Fix.** An exit without `kedge_close` is a death, and `pulse` remembers it for as long as that run lasts. It forgets it only if every rank is connected again, since a rank that has lost its connection looks dead too.
The script and a case in the supervisor's tests of hangs check it.

**Cost.** This also ends a job in which one node's ranks leave without `kedge_close`, and the others then work on in silence for over twice the longest step. That had kept the fix out.
But such a job already ended with status 70, and was already ended early if the ranks that left shared a node with one that stayed.

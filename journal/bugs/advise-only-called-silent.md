# A model that called `kedge_advise` at every step was taken for hung

Script: `test/privileged/launch/advise-only-called-silent.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** With `--hang-after 10s` and a first checkpoint after 25 s, it was ended since "no rank has called Kedge", and the status was 70.

**Cause.** `kedge_advise` only reads shared memory, so the agent never heard of it.

**Fix.** It sets a word of that memory, which the agent clears at each report. That excuses the silence, but is kept apart from the other calls, whose rhythm times the stop before a deadline.

**Cost.** By reasoning, one store to memory in each call. A rank that hangs in a loop which calls it is not noticed.

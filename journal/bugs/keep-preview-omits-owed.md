# The preview of `kedge keep` left out what waited for the store

Script: `test/privileged/copies/keep-preview-omits-owed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a slow store).

**How it showed.** `kedge keep 2` says "it would delete no checkpoint now, so give --yes". With `--yes`, four saved checkpoints that waited for the store go at once.

**Cause.** It counted and named only durable checkpoints.

**Fix.** It compares all that retention keeps before and after. With no agents, it says that it cannot see what waits on the nodes.

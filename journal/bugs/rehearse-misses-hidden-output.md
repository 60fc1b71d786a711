# A rehearsal passes a script that packs an output's link

Script: `test/e2e/rehearse/rehearse-misses-hidden-output.sh`. A model found it, as a tester.

**How it shows.** A watched script packs each month with plain `tar`. The verdict is mostly `EXACT`, and after a real lost node the archive has a link and no rows.

**Cause.** `kedge run` hides the outputs only if ranks may be left behind, and a rehearsal ended it before it could notice the killed node.

**Fix.** Before the first resume, the rehearsal marks the store's notice as that of a run which left ranks behind.

**Cost.** A watched job's first resume copies its outputs, as after a real loss.

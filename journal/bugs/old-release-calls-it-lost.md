# Release 0.2.0 took newer files for damaged ones, and its verdict stuck

Script: `old-release-calls-it-lost`. A model that tested the operator's tools found it.

**How it showed.** One allocation ran 0.2.0 by mistake, and logged the newest checkpoint as lost. `kedge export` then gave the step before, and said nothing. No file was deleted.

**Cause.** Bundles gained a codec in 0.3.0, and kept format version 2. A restore looks again at a checkpoint that is marked lost, but the readers believed the mark.

**Fix.** The readers do as a restore does. Before they pass over a lost checkpoint, they look for its files and verify those that the loss was blamed on. That also finds a file that has been put back.

A new format version was the other way. It would not cover what 0.3.0 has written, and it would keep users from going back to 0.3.0, which reads these files well.

**Test.** The script.

**Cost.** While the newest checkpoint is really damaged, each `kedge export` or `kedge.open` reads the bad bundle up to the damage. `kedge list` shows the mark until a restore or `kedge verify` clears it.

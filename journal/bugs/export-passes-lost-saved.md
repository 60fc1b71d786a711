# An export gave an older checkpoint for a lost one

Script: `export-passes-lost-saved.sh`. A model that tested the operator's tools found it. 0.3.0 has it too.

**How it showed.** The newest checkpoint was lost before it was durable. `kedge export` wrote the one before, and ended with 0.

**Cause.** Lost checkpoints were taken off the leader's list before the newest was chosen.

**Fix.** The newest is chosen first. If it is lost, the export fails, and names an older one.

**Test.** The script.

**Cost.** None.

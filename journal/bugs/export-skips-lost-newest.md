# Readers gave an older step for the newest

Script: `export-skips-lost-newest`. A model that tested the operator's tools found it.

**How it showed.** With a file of the newest checkpoint purged and known to be lost, `kedge export` and `kedge.open` gave the one before, and said nothing. A restore refuses to do that.

**Cause.** The reader took the last entry that was not lost, and did not look at the store log's floor.

**Fix.** Asked for the newest, it fails rather than go below the floor, and names an older ID. With agents up, a newer checkpoint on the nodes is still drained and taken.

**Test.** The script, which failed before the fix.

**Cost.** A script that wants whatever is left must name it.

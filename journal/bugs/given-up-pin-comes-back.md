# A missed pin that had been given up was listed again

Script: `test/e2e/pins/given-up-pin-comes-back.sh`. A model found it, as a tester. Its trigger is rare.

**How it showed.** A pin was skipped in an outage, and given up with `kedge unpin --missed`. After 135 more pins, the status listed it again.

**Cause.** The log forgot the closed notice, and an undrained record of that outage still had the open one.

**Fix and cost.** Those of [outage-pins-block-restore](outage-pins-block-restore.md).

**Test.** The script, which failed before the fix. It also restarts the agents.

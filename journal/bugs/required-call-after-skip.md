# A required call just after a skip times out while the drain moves

Tests: `TestARequiredCallsRefusalIsReportedRightAfterASkip`, and now and then `test/privileged/copies/required-call-waits-for-rule.sh`. A model found it by repeating that script.

**How it showed.** The rule's checkpoints filled the disks, and a plain call was skipped. A required call came at once, and failed after `KEDGE_REQUIRED_TIMEOUT`, although the drain was making room. Nothing was lost.

**Cause.** The leader renews such a call's time only if a node has refused a bundle since the call. A node counts one refusal in 100 ms, so the skip's refusal hid the call's. The call asked again only when something changed on its node, and nothing did.

**What was tried.** To count each bundle's first refusal passed the test. But the leader also ignores a refusal that comes while a copy is leaving, and the next could be hidden in the same way.

**Fixed.** A required call asks for room again each second.

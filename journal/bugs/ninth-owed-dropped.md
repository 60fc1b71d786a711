# The ninth checkpoint that waited for the store cost the first

Script: `test/privileged/copies/ninth-owed-dropped.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The store lags by 14 checkpoints of 1 MiB. Three saved ones that the rule names are deleted as "the nodes have no room", with 63 GB free, and a fourth is gone after the agents restart. No call is skipped.

**Cause.** At most eight could wait, whatever the room.

**Fix.** The estimate is gone, with the limit of eight. See [one-gate.md](../one-gate.md). `TestAllThatTheRuleNamesWaitForTheStore` replaces a test that demanded the limit.

**Cost.** Calls are skipped when the disks are really full.

`required-call-waits-for-rule.sh` checks what happens once the rule's checkpoints fill the disks. Plain calls are skipped, and required ones wait for the drain.

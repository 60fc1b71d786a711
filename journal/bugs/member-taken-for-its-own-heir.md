# A member's guards took it for its own heir

Script: `test/privileged/ensemble/quick-members-guard-cuts-drains-short.sh`. The CI found it, in an unreleased fix.

**How it showed.** An ensemble's first node died, and the job was neither drained nor requeued.

**Cause.** The guards [leave a job alone that has an heir](donors-guards-requeue-it.md), and took any other allocation in the store's log for one. A member's agents add its ticket to the allocation's name.

**Fix.** A name that extends the allocation's own is no heir. `TestWhatFollowsEachLoss` has that case too.

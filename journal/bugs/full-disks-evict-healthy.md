# Disks that pins had filled got healthy nodes replaced

Script: `test/privileged/stalls/full-disks-evict-healthy.sh`. A model saw it in a status, and another repeated it under `kedge run`.

**How it showed.** Pins filled equal disks while the store was slow. After three skips a node was called sick, and `kedge run` relaunched the job without it. In another layout, a node was called sick for waiting on a full partner.

**Cause.** A skip for a full disk counted against the node that reported it, or against any that an open call waited for. Only the skip at a call's deadline asked whether room was the reason.

**Fix.** A full disk counts only if it is in trouble, or if another node's holds more by at least this node's state. A node whose bundle is turned away for room is not late. `TestSkipsAreCountedAgainstTheirCause` has the first case.
The same trial showed "a pin was missed:" pile up in the error of each later refused call. The reason is now remembered without those words.

**Test.** The script, which failed before the fix.

**Cost.** A node that is full of others' copies no longer gets a spare's empty disk, so its calls are skipped until the store has drained some.

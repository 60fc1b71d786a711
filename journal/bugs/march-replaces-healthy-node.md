# A node whose state packs less well was replaced as sick

A model found it on the real programs, in the unreleased [march](../a-march.md).

**How it showed.** Three full nodes had 560 MB each, and only the first one's did not pack. Its saves took 7.5 s, where 0.7.0's took 2.8. It was called sick for holding up three checkpoints, and the job was launched again with no fault.

**Cause.** In a march, a copy's time follows its packed bytes however quick the link is. The leader scaled a node's allowance only by its raw size.

**Fix.** It scales by the larger of the two ratios, and takes the same median for sizes as for times.

**Test.** `TestANodeIsNotLateForAStateThatPacksLessWell`, which failed before the fix. The finder's script needs four quiet cores for 200 s, so it is not in the tree.

**Cost.** A slow node whose state is the only one that does not pack is noticed up to nine times later.

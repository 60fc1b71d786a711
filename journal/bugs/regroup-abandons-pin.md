# A member gave up a pin's only holder

Script: `test/privileged/launch/regroup-abandons-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (two faults).

**How it showed.** One node is cut off but drains a pin; the other restarts with an empty disk. `kedge run` ends the only holder's agent, and gives up with nothing in the store. The copy stays only on that node's disk.

**Cause,** by the finder's reading. internal/launch/ensemble/regroup.go:18: `losesOneDomain` assumes that living nodes have their copies.

**Fix.** A member does not regroup around a node whose agent has been started again, until the store has all that it is owed.

**Cost.** It waits for the drain even if that node has kept its disk.

# A repair on a hung disk can stop every drain

A model that tested the leader found it. **It is open**, and no fix has been tried. Its script showed it in only four runs of ten, so it is not among the tests.

**How it showed.** Three nodes lay in two racks, and the lone node's disk was frozen. It dropped its copies of a durable checkpoint, and the leader had it fetch them again. The other nodes' files were damaged, so it turned to the store.
No drain then started on any node until the disk was thawed. That was seen once with no damage as well.

**Cause.** `newHolder` picks a node with disk trouble if there is no other, and a fetch always writes to the disk. A reader that has touched the store wants it until it is closed, and `slotFree` starts no drain while any node does.

**What to try.** Order no repair of a durable checkpoint to a node with disk trouble, and let only restores hold drains back.

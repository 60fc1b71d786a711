# A diskless node kept copies that the store had, and its rank was killed

Script: `diskless-durable-copies-get-rank-killed`. A model that tested the core under load and faults found it. Release 0.3.0 has it too.

**How it showed.** A node with 1 GiB held 256 MiB of copies of two durable checkpoints. Its rank grew slowly, and the kernel killed it at 736 MiB.

**Cause.** Near the limit, an agent gave back only open snapshots and lent copies, and a diskless node lends none.

**Fix.** It also drops its copies in memory of the checkpoints that the store has.

**Test.** The script.

**Cost.** A restore of those then reads a partner or the store, so if all nodes were that short during an outage, it waits for the store. Repair brings a copy back only with half as much memory again to spare as makes the node drop it. A diskless node still keeps the copies of a checkpoint that is only saved, since they are one of its two domains.

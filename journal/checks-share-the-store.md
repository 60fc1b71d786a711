# How checks share the store with drains and restores

**The problem.** Three kinds of work read whole files back: a pin's read-back, `kedge verify` and `kedge clean`. At 80 TB and 40 GB/s each takes 33 minutes for a checkpoint, as a drain does. They had been fitted in one by one. A read-back counted as a reader, so no drain began beside it, and [the last drain never started](bugs/pin-read-back-blocks-last-drain.md). A verify came after the drain in each step, so [it got about 1% of the store](bugs/verify-calls-unread-intact.md).

**The rule.** `tasks/queue.go` has it, for all three.

- A node says whether only its tasks want the store. Only the others, which read for a restore, hold drains back, and they get their turns first.
- Checks may have all slots while nothing drains, and half beside a drain. A verify has the first claim to half of those, and read-backs take the rest.
- A restore interrupts them. So does a drain while the ranks are gone or stopping, or an operator waits. A drain that fails or stands still leaves them their half, or a full store would starve the verify that someone runs to look at it.
- The leader counts the bytes that are read back or written again, and the launcher takes that count for headway. A try after a failure counts only beyond the furthest that an earlier one got.
- The number of slots is not measured while checks hold some, since the measure counts only writes.

**What was tried.**

- The leader could have guessed from a node's tasks why it wants the store. A read that hangs outlives its task, and would then have passed for a restore's.
- A share alone did not make a verify useful. With 16 nodes, 2 slots and a store of 4 MB/s, it read for 14 s, and retention deleted both durable checkpoints before either was read whole. It then gave 0 on the strength of one checkpoint that only the nodes had. So retention now leaves a durable checkpoint whose files a verify has begun to read. To hold all that it means to read would cost the store room for as long as it takes to read every pin.
- To count a node's total of bytes read from the store was simpler, but a file that breaks off halfway would have been headway for ever.

## One queue

The rule above still lay in the order of the calls in a step: searches and a verify had to run before the read-backs, rewrites before the drain, and the shares were set twice. Now each owner only offers its work, and `GiveOut` in `tasks/queue.go` serves the offers. A task gets a slot only through the `Room` that it is handed there.

Writing the order down showed four gaps.

- A search or a rewrite waited for a drain's slot to come free, which takes minutes at full size, while a restore waits only `--restore-wait` for a search. They now take a slot at once, and [that stream waits](large-bundles-in-time.md).
- A check needed a slot and also a turn to read, and its single requests taught the readers' tuner a wrong number. Its slot is now enough.
- A repair that was reading the store kept its turn while a restore's reader waited. It now gives that up.
- A restore that read anything from the store cancelled every stream of the drain. Those that are over 30 s old now wait instead. What they have handed to the store still goes out, for up to about 4 s, which is why younger ones are cancelled as before.

A check that is interrupted goes on with the files that it has not finished, and reads those from their start. To have it wait as a drain does would keep its node's lane from the repairs that follow a restore.

# agent-memory-slow-disk

Script: `agent-memory-slow-disk`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** With no `--memory`, an agent whose disk wrote 5 MB/s took about ten times its node's state.

**Cause.** A node that does without its disk keeps its copies in memory, and only the machine's size bounded them. The job cannot have that memory back.

**Fix.** All of this is for a node that was given neither `--memory` nor `--disk`.

- A bundle of over 32 MiB waits in its buffer to be [handed over](sick-disk-two-racks.md), for as long as enough peers are well.
- Otherwise the copy stays in its buffer and goes on trying the disk. The node skips later calls until the disk or the store has it, and while an earlier call is open.
  A call with nothing ahead of it always goes on, whatever it needs. The newest saved checkpoint is always drained, so the skips always end.
- It never skips a call with `KEDGE_REQUIRED` or `KEDGE_PIN`, and never refuses a partner's copy.
- The node drops a copy in memory as soon as the store has it.

The script's agent now peaks at 450 to 590 MiB, and at 436 MiB on four nodes. The manual allows 800.

**Tests.** The script, `TestASickNodeHoldsOneCheckpointAtATime`, `TestASickNodeHandsALargeCopyOverThoughItHasMemory` and `TestThereAreTakersOnlyWhileThePeersAreWell`.

**Cost.** With nobody to take its copies, such a node saves only as often as its disk or the store takes one. In the script that is 1 call of 15, and with a store of 500 MB/s it is 17 of 20.
No fix can have both: the sick node must hold two copies of every checkpoint that is kept, being drained or being saved, or that is not in two domains.
A `--memory` of nine times the state chooses the saves.

**Attempts that failed.** The hand-over alone did nothing for two nodes. The next attempt was a [limit in bytes](limit-stops-sick-node.md), which could stop saving for good.

**What is left.** Partners' copies stay in memory until they are drained or collected. Run three times as long, the script reaches 829 MiB. With 20 calls a second from
ranks that do not wait for each other it reaches 985 MiB, and with every call required 1,225 MiB.

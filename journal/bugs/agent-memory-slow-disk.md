# agent-memory-slow-disk

Script: `known/agent-memory-slow-disk`. It was a known issue, which a model that tested the known issues reproduced.

**How it showed.** With no `--memory`, an agent whose disk wrote 5 MB/s took about ten times its node's state.

**Cause.** A node that does without its disk keeps its copies in memory, and only the machine's size bounded them. The job cannot have that memory back.

**Fix.** All of this is for a node that was given neither `--memory` nor `--disk`.

- A bundle of over 32 MiB waits in its buffer to be [handed over](sick-disk-two-racks.md), for as long as enough peers are well.
- Otherwise buffers and copies together keep to 3.25 times the state, or 256 MiB, and a checkpoint that does not fit is skipped. One copy is always let in, since three
  snapshots may be open when the disk falls sick. That makes four times the state until one of them is settled.
- The node drops a copy in memory as soon as the store has it, which makes room for the next checkpoint.
- The limit is lifted while a call with `KEDGE_REQUIRED` or `KEDGE_PIN` is open. Such a call would otherwise wait for a whole drain, run into its deadline, and end the job.

The script's agent now peaks at under 600 MiB, and at 436 MiB on four nodes. The manual allows 800.

**Tests.** The script, `TestASickNodeKeepsToThreeTimesItsState`, `TestASickNodeHandsALargeCopyOverThoughItHasMemory` and `TestThereAreTakersOnlyWhileThePeersAreWell`.

**Cost.** With nobody to take its copies, such a node saves only as often as the store takes a checkpoint. In the script that is 1 call of 15, and with a store of 500 MB/s it is 16 of 20.
No fix can have both: the sick node must hold two copies of every checkpoint that is kept, being drained or being saved, or that is not in two domains.
A `--memory` of nine times the state chooses the saves. The chunk protocol has one more reply.

**Attempts that failed.** The hand-over alone did nothing for two nodes. The first limit had the node answer that it was full. The leader took that for a disk that is
too small, and saved the rest of the run through the store, which a disk that recovers would not have ended.

**What is left.** A job whose calls are all required still takes the sick node to eight times its state: 1,214 MiB in the script.

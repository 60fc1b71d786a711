# agent-memory-slow-disk

Script: `known/agent-memory-slow-disk`. It was a known issue, which a model that tested the known issues reproduced. **It is still open** where a
sick node has nobody to hand its copies to, as on the script's two nodes.

**How it showed.** With no `--memory`, an agent whose disk wrote 5 MB/s took about ten times its node's state.

**Cause.** A node that does without its disk keeps its copies in memory, and only the machine's size bounded them.

**What is fixed.** If neither `--memory` nor `--disk` was given, a bundle of over 32 MiB now waits in its buffer to be
[handed over](sick-disk-two-racks.md), for as long as enough peers are well. It goes to memory only if one fails or is slow. On four nodes
in two racks, the script's agent peaked at 691 MiB in one run, against 821 MiB without the change. The manual allows 800.

**Tests.** `TestASickNodeHandsALargeCopyOverThoughItHasMemory` and `TestThereAreTakersOnlyWhileThePeersAreWell`.

**Cost.** Such a node restores from its peers, and not from its own memory.

**What is left.** On two nodes, the sick one must hold its own and its partner's copy of every checkpoint that is kept, being drained or being saved,
or the checkpoint is not in two domains. That is eight times the state. A cap of three would stop all saving until each drain had ended, which is
the worse fault, so none was added.

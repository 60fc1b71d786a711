# Diskless nodes drop a pin's good copies without reading it back

Script: `test/privileged/copies/diskless-pin-not-read-back.sh`.

A model found it, on the real programs. The class is LOSS. The trigger is one rotten byte in the store's file of a durable pin, while diskless nodes with ample memory still hold it. 0.5.0 loses it too. 846e4a67 made the exception, and its message does not mention it.

Promise 2 says, with no exception: "Before the nodes are told to drop their copies of a checkpoint that is kept, Kedge looks for its files once more, and reads a pin back."

The nodes have 1 GiB for a state of 2 MiB. Two saves later they drop the pin unread, and `kedge verify` finds it lost. With disks it is mended.

The cause is the `!Diskless` test in Proof.Holds, internal/control/coordinator/storework/proof.go. It applies whether or not memory is short, and by the code also to the release of diskless donors, where no call needs the memory. Skip the read only in a shortage, or say so in promise 2.

**Tried.** Reading back whenever `MemoryRoom` allows. That is a cap, so it cannot tell whether the nodes can afford the wait.

**Fix.** The exception is gone, for donors too. The pin waits with [one copy](../one-gate.md#one-copy-is-enough-to-wait-with), in the memory that the manual already allows for the drain's one copy.

**Cost.** While a pin is read back on nodes with no memory to spare, a drain that outlasts the interval is given up. Nodes with less than 2.65 states skip calls meanwhile, as they do during a drain.

`diskless/store-down-after-pin.sh` checks that 2.65 states are still enough to save and restore through an outage.

# A later allocation finished with 0 after a pin that it could not know of

Script: `test/e2e/pins/unrecorded-pin-gives-0.sh`. A model found it in release 0.7.0.

**How it showed.** A job pinned while the store was away, and its allocation ended first. The next one had other nodes, finished with 0, and listed no pin.

**Cause.** Only the first nodes knew of the pin.

**Why it has no fix.** Take two histories in which the store goes away and the allocation then ends. The job pins during the outage in one, and not in the other. The store has the same bytes in both, and the new nodes are empty in both, so the next run acts alike in both. In the second it must exit with 0. The only other way is that the pin is not taken until the store has word of it.

| Attempt | What came of it |
|---|---|
| Hold the pinned call until the store is back. | An outage then stops the model, where saves are promised to go on. A program that wants that can wait for `KEDGE_DURABLE`. |
| Fail the call. | The state of that step would be given up in every outage, and nearly all of them end before the allocation does. |
| Doubt the pins after any allocation that did not end in order. | No run could exit with 0 after a crash, and the doubt would name no step. |
| Leave word with the scheduler, or beside the model's files. | Plain hosts have no scheduler, and those files are usually on the file system that is away. |

The program is [told at the call and at its wait](pin-while-store-away.md), by `KEDGE_UNRECORDED`, and the promise names that exception. The script makes the real fault. It requires both of those results, and that agents on the first nodes still bring the pin to the store afterwards.

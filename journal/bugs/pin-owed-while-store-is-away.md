# A pin of which only the nodes knew went with them

Script: `pin-owed-while-store-is-away`. A model's [record of jobs under faults](../independent-check.md#a-record-of-every-interface) showed it.

**How it showed.** A pinned call succeeded while the store was down. The allocation ended, and the next had other nodes. Nothing listed the pin, and `kedge drain --wait` exited with 0.

**Cause.** While the store is away, most nodes' disks stand in for its log as the record of an [owed pin](../owed-pins.md). An allocation that has none of those disks cannot learn of it.
It resumes from before the pin, so a program that pins by step takes it again. One that pins by its clock does not.

**Tried.** In `owePins`, the call waited until `Unstored` had no missed pin, and so for the store log. The script then passed, and the simulation caught the present rule at seed 39
once it asked for the log. But a job that pinned stood still in every outage, so `stall-multiplies-pins` could not be set up.
An outage longer than `--attempt-deadline` also had the pin skipped. Stopping that clock would only move the skip to `KEDGE_REQUIRED_TIMEOUT`.
So any long outage would cost a pin that the nodes now save and drain later, to gain a report in a rarer case. The change was not kept.

**Considered.** The call could take its snapshot, and then wait for the store log before it returns. That wait needs a limit, and so a result for when it runs out.
Given that result, the wait buys nothing: the notice reaches the store at the same moment whether the job stands still or not.

**Closed.** The leader already gives the store a head start, and turns to the nodes only if it fails or is slow. Its orders now say which of the two has the notice, and for the nodes the call returns the new `KEDGE_UNRECORDED`.
It is positive, like `KEDGE_SKIPPED`, so a program that stops only for errors goes on. The leader's first verdict on a call stands, so the ranks get the same result unless the leader changes.
The pause is no longer than before, and `unrecorded-pin-drains` shows that such pins are saved and later drained. `kedge files save --pin` has only its exit status, which scripts take for a failure, so it waits for the store.

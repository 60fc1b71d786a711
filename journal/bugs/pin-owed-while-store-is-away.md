# A pin of which only the nodes knew went with them

Script: `pin-owed-while-store-is-away`. A model's [record of jobs under faults](../independent-check.md#a-record-of-every-interface) showed it. It is open.

**How it showed.** A pinned call succeeded while the store was down. The allocation ended, and the next had other nodes. Nothing listed the pin, and `kedge drain --wait` exited with 0.

**Cause.** While the store is away, most nodes' disks stand in for its log as the record of an [owed pin](../owed-pins.md). An allocation that has none of those disks cannot learn of it.
It resumes from before the pin, so a program that pins by step takes it again. One that pins by its clock does not.

**Tried.** In `owePins`, the call waited until `Unstored` had no missed pin, and so for the store log. The script then passed, and the simulation caught the present rule at seed 39
once it asked for the log. But a job that pinned stood still in every outage, so `stall-multiplies-pins` could not be set up.
An outage longer than `--attempt-deadline` also had the pin skipped. Stopping that clock would only move the skip to `KEDGE_REQUIRED_TIMEOUT`.
So any long outage would cost a pin that the nodes now save and drain later, to gain a report in a rarer case. The change was not kept.

**Not tried.** The call could take its snapshot as now, and then wait for the store log before it returns. That costs only time, but needs a new step between library and agent.

# pin-while-store-away

Script: `test/privileged/copies/pin-while-store-away.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A pin is reported saved during an outage, after `KEDGE_UNRECORDED`. On other nodes it is neither kept nor missed, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/witness/confirm.go:93 lets the nodes stand in for the store, for pins too.

**Why the next allocation cannot be told.** Take two runs. In both, the store goes away after step 10, and all nodes die before it is back. One pins step 20 meanwhile, and the other does not. They leave the same bytes in the store, and the next allocation has nothing else. So it cannot list the pin, and could refuse only by refusing after every crash. No user could declare the difference either, short of reading the job's log, which has `KEDGE_UNRECORDED`.

**What is left** is not to call such a pin saved. Two ways were weighed, by reading:

- `kedge_wait` could wait for the store. That stalls a job for the whole outage, and `unrecorded-pin-drains` forbids it.
- It could return `KEDGE_UNRECORDED`, as the call before it did. That would pass the script. But it keeps no byte more, tells the job nothing new, and ends any program that takes all but `KEDGE_OK` from a wait for a failure.

A second model looked for a way to refuse or to keep, also by reading:

- To refuse the call loses the pin in every outage, and now it is lost only if the allocation ends first. Programs that follow 0.5.0's manual expect that call to succeed.
- To write the debt ahead of time would need the job to say at its start which steps it will pin. A note that it *may* pin fails the drain after every crash.
- To write it elsewhere needs a second place that outlives the nodes. The job's directory is usually on the store's file system, and [such notes](../owed-pins.md) gave four false reports when Kedge had them.

**What was built.** `Witness.Reportable` withheld a pin until the store log had its debt. The script then passed. But:

- `unrecorded-pin-drains` hung until its limit of 110 s, and `TestAPinIsWithheldUntilItIsWitnessed` failed.
- Ranks hear of their calls in order. So after one pin in an outage, the waits for the next three checkpoints, which were no pins, all timed out too.

A program that waits for its saves would thus stand still, or end, in every outage that has a pin. No byte more is kept, since the pin dies with the nodes either way. That change was undone.

**Fix, in the end.** The second way above was taken after all, since a wait that returns `KEDGE_OK` is a promise, and this one could not be kept. A wait for `KEDGE_SAVED` repeats its call's `KEDGE_UNRECORDED`, and fills in the checkpoint as usual. The library remembers only the number of that call, so nothing stalls, and waits on later calls give what they gave before. Only a wait for `KEDGE_DURABLE` vouches for such a pin.

The wait repeats the result even if the store has come back meanwhile. To know better, it would need word from the leader about a call that is already settled. That would spare a few programs one harmless result, and would make it depend on timing.

**Cost.** A program that pins, and demands `KEDGE_OK` from the wait, now stops in an outage. The changelog has the step. Seven of the tests' own programs needed it, and so did the fault suite's rank. The SCR and VeloC libraries, the watcher and the examples never pin. `kedge files save --pin` already went on to wait for the store.

**Tests.** The script passes. `TestOnlyAWaitForDurableVouchesForAPinThatTheStoreMissed`, `fortran-wait-repeats-unrecorded.sh` and `unrecorded-pin-drains.sh` check Go, Fortran and Python.

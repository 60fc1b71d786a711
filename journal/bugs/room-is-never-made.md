# The leader guessed at shortages, and missed five kinds

Scripts: `late-small-rack-never-saves`, `third-rack-full-stops-saving`, `diskless-required-never-gets-room`, `undrained-older-stops-saving` and
`pin-skipped-beside-durable-copies`. A model that tested the core under load and faults found them.

**How it showed.** On racks of unequal size, with the caps that the agents ask for, a job never saved again, or lost a pin, while the nodes held copies of durable checkpoints or the store stood idle.

**Cause.** The leader inferred a shortage from a skip's cause, or from disk figures if a required call stood still. That missed a full partner among others that had room, a diskless node, and a node whose own
call came after its partners' copies. It acted only after a skip. And it turned to the store only if the nodes held nothing, though a saved checkpoint that is older than the newest durable one is never drained.

**Fix.** A node counts the bundles that it turns away, its own or a partner's, while nothing is about to come free. The leader goes by that:

- If the bundle has no other partner to try, it at once gives up the oldest durable checkpoint of which that node has copies, while the sender is still trying. An event says so, once in a run.
- A call that is skipped or stands still after a refusal is a shortage, whatever its flags and whichever tier is full.
- The run turns to the store whenever no drain could free room. It goes back to two domains once the copies that were in the way are gone.
- Partners then drop their copies of the calls that are open, so a required call that waits for that room gets it. Such a call is saved only through the store, since a copy that is being dropped must not count.

The first version gave copies up at every refusal. One full disk would then have cost every node its copies of a durable checkpoint, though another partner had room.
It also turned to the store, for 12 hours, when a job's own growth had left a diskless node no memory for a few calls. A model that tested the fix showed that with `diskless-squeeze-needs-store`.
A node's own refusal now leads there only if its copies take as much room as its state, and the run tries two domains again whenever the store fails. `one-peak-needs-store` checks the same for a passing peak in the size of the state.

**Tests.** The scripts, and `TestARefusalCostsADurableCheckpointsCopiesAndNoCall`. `TestRoomIsMadeForARequiredCallThatWaitsForIt` now has its node report the refusal.

**Cost.** Two fields in a report. A call that finds no room beside durable copies pauses for up to 0.2 s more, within `max_stall`. Learning that the second domain has no room at all still costs a skip or two.

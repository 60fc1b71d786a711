# One list of what is kept, and one gate before its copies go

## The problem

Models that tested 0.5.0 showed 15 ways to lose a checkpoint that Kedge had said it would keep, with no fault or with one. Four parts each had their own idea of what could go:

| Part | Its own idea |
|---|---|
| The collector | At most eight of the rule's checkpoints wait, and fewer by an estimate of the room. A command counts as soon as Raft has it. |
| The nodes' copies | They go with no look at the store, except for an earlier epoch's checkpoint or in a shortage. Those two looks were separate code. |
| The hand-over | What is passed over is not at stake, and what is durable is safe. |
| `kedge keep` | Only durable checkpoints can be deleted. |

## The rules

1. **`catalog.Retention` is the list.** What is at stake in a hand-over is what that keeps on the nodes. The preview of `kedge keep` is the difference of two such lists.
2. **A command frees nothing until the store log has it.** The collector keeps the union of the new rule and those that a later epoch could read, and counts an unpin only once it is logged.
3. **The rule's checkpoints are never dropped for room.** When the disks are really full, new calls are skipped.
4. **A kept checkpoint's copies go only with a `storework.Proof`.** That is a look at its directory which began after they ceased to be wanted. For a pin it is also a read of each file of which a node has a copy, and then another look. Retention, a shortage and the release of donors all ask for one. Whatever it finds makes the checkpoint insecure, and the existing repair writes the file again.

At first there was an exception: in a real shortage while the store failed or hung, the earlier look would do, so that saves went on. It has since gone [for disks](bugs/outage-drops-unlooked.md), and [for memory](bugs/diskless-outage-drops-unlooked.md). A checkpoint that waits takes [the drain's room](bugs/outage-after-pin-stops-saves.md), which the first version forgot.

## One copy is enough to wait with

The first gate kept both copies while it waited, and so needed room that the manual had never asked for. Two such checkpoints [stopped saves in an outage](bugs/outage-after-rule-and-pin-stops-saves.md), and diskless nodes were [excepted](bugs/diskless-pin-not-read-back.md) altogether.

The copies wait only to mend the store from, and one can do that. With the store's file there are still two. So when the next call needs the room, the second copy goes. The first version dropped it at once on any diskless node, even before the look, and seed 1241 of the simulation caught that. The order that the thinned drain uses says which, so no two drops can cross. A loss now takes a bad file and the loss of that bundle's one holder during the wait.

To give up the older of the last two saved checkpoints would have made the same room. But that is committed work which the store lacks.

## Options

These were weighed by reading, and only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| When does a departure begin? | When a checkpoint ceases to be local, as the old look did; or whenever a node has a copy that is not wanted. | The second. The first misses a new leader's first step, and a node that returns with an old copy. The survey already looks at each bundle when it moves, so it now counts those that are held. |
| Should a checkpoint that waits for its proof count as local? | Yes, or keep only its bundles. | Yes, so that its record stays too. Repair skips it, or one old copy would be spread again. |
| Drop an owed checkpoint after a real refusal? | A finder's suggestion. | No. It still trades a saved checkpoint for one that is not yet saved. |
| Read every kept checkpoint back? | | No. The store would do twice the work for each drain. |
| Who gets the store's slots? | | Reads of pins take at most half during a drain, and none during one that an operator or the job's end waits for. |

## Cost

These are reasoned, and not measured.

- Each checkpoint that stays in the store costs one more listing, and its copies stay for that round trip.
- Each pin is read once from the store. For 80 TB at 40 GB/s that is 33 minutes of the store's time, by which later drains are delayed, and the pin takes its room on the nodes meanwhile. A hand-over keeps the old nodes for it, unless the new ones get copies first.
- During an outage, up to `--keep` durable checkpoints stay on the nodes until room is needed.
- A rule in steps that outruns the store now fills the nodes' disks, up to its own count, and calls are then skipped. So more work is at risk than when the oldest was dropped.
- A required call then waits for a drain, which at 80 TB is up to 33 minutes. The leader sends a beat while that drain moves, and each time-out that has seen one starts again. A flag would have held the rank for ever under a frozen agent. A stop already waits for a rank that waits for Kedge, and its lead counts each owed drain.

## Later leads

Models that tested the gate found three by reading. A whole checkpoint could be taken for a mere relic, and so left out of a hand-over; it no longer is. A command with no agents could mark undrained checkpoints as outdated; only a leader does now. And `kedge drain --wait` did not wait for the absent holders of the rule's checkpoints. It now waits as for a pin's, though it then still succeeds without them.

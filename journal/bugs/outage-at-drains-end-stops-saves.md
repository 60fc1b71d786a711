# An outage at a drain's end stopped the saves

Script: `test/privileged/copies/outage-at-drains-end-stops-saves.sh`. A model found it in 0.6.0, on the real programs.

**How it showed.** The store went down between a manifest and its log entry. On disks of 8 states, two more calls were saved, and the other 19 were skipped.

**Cause.** The nodes have the room of one checkpoint beside the last two saved and the next. A drain can give that room up, and a durable checkpoint can [shrink to one copy](outage-after-rule-and-pin-stops-saves.md) in it. This one was no longer the drain, and not yet durable, so it did neither, and the next drain took as much again. Reading showed the same for a drain whose manifest hangs, since that cannot be left.

**Fix.** A checkpoint *lands* while the store has all its bundles, and it stays for nothing but its drain or as one of the last durable. In a shortage it keeps one copy, as it would a moment later, and on diskless nodes that copy moves in the same way. It asks for its proof only once it is durable, or a look from before the outage would count.

A pin, or one that the rule names, keeps both copies until it is durable, as it did a moment earlier. But it too now takes the room of the next drain, which cannot end before it. To leave it one copy was weighed, since a later epoch finds its manifest. That would have been a new exception to promise 8.

**Tests.** The script, which failed before the fix, and two stories in `outage_test.go`, each with a planted bug. The simulation has no full disks, and does not judge how many calls are skipped.

**Cost.** With the same 8 states, a pin that is not durable leaves no room for an older durable checkpoint that waits for its look. Calls are then skipped, as they are if the store goes down anywhere in that pin's drain.

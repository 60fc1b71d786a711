# Checking arrays, rules and watched sets

## The problem
The checker knew a shard only by its rank, retention only as a count, and a checkpoint only by a call. So resharding,
thinning and `--watch` had tests, but none under faults. No scenario filled a node's cores either, and the agent
schedules and compresses differently there.

## Global arrays
A digest that adds up over blocks would be the same on any layout, but it judges a restore only if every rank lives to
report, and it cannot see halos. Instead each cell is a function of its place, the step and the run that wrote it. Any
rank can then judge every cell that it holds, and the checker only has to match the moment with a call. The price is that
an error is not carried to the end of the job, so each restore is judged in full, and so is the reader's view of the store.

## Rules
For steps, the checker works out each period's first checkpoint from what clients heard. For time it cannot see where
periods begin. It requires that every recent durable checkpoint has a listed one less than a period before it. A job clock
planted to run three times too fast was caught.

## Watched sets
The first scenario struck at random while a program spent most of its time writing. It passed, and so did a planted bug
that called a set complete once all its files existed: such a set was torn for about a tenth of a second. Now half of the
blows come after one rank has stalled for two seconds before a piece.

## Found
- The Go client panicked when given a field of a struct that also holds a pointer. cgo checks the whole object behind an
  `unsafe.Pointer`. The first run of the new rank met it.
- A power cut just as the first checkpoint with NaNs was saved lost the pin on the one before, for good. The pin's note
  and the pin were two log entries, and the note came first and marked the blow-up as dealt with. It showed in both runs
  of `blow-ups` before the order was changed.
- The sandbox inherited `arp_ignore` from the machine. Where that is 1, no node could reach the store.
- `same-rack-partner` was missed by `each-rack` in one run of four, so it moved to `unsent-racks`, which caught it in
  three of three.

## The closing soaks
Fifteen long runs on a3ab3c3, with 5,775 node failures, had two violations. Neither lost data.
- A rank of a replaced run, on a node that was cut off, was told `KEDGE_ELOST`. The next run had restored that checkpoint
  and saved three more, so its holders had rightly dropped it. A node now leaves that verdict to the leader.
- An agent's shared memory was one page over `--memory`. That flag bounds snapshot buffers, and the check counted the
  ranks' status pages too. It now counts the buffers' mappings alone, still with no slack.

That second change read every agent's mappings at each sample, and three scenarios then broke promise 1. The runner wrote
down a wipe, and then waited for the sampler's lock for 200 ms or more. A checkpoint that was taken and saved in that time
seemed to have been lost with no fault after it. The checker was left as it is. The runner now takes the lock first, and
reads the mappings only of an agent whose shared memory is over the cap.

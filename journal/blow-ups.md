# Pinning the last checkpoint before a blow-up

**Problem.** One NaN in a forcing file left only checkpoints from after the blow-up, under status OK.

## Counting

The agent counts right after it hashes a chunk. In 2-, 4- and 8-byte floats of either byte order, the exponent lies within one
16-bit word, so one mask-and-compare loop serves all ten types. `go test ./internal/format/floats -run xx -bench Count`, over 1 GiB,
two runs on a 32-core AMD EPYC at a load of 40, in ms a GiB:

| Piece | Hash alone | With the count in Go, 8 bytes at a time | With the count in AVX2 |
|---|---|---|---|
| 256 KiB | 45-50 | 271-340 | 65-75 |
| 2 MiB | 55-63 | 344-360 | 77-90 |

The loop in Go would have taken a quarter of the data path's second, so there are 20 lines of assembly. They add 15 to 35 ms.
The Go loop remains for tails and for other processors.

## What counts as a gain

"Has NaNs" fails on land masks, so counts are compared with the parent's. They are summed by region name over all ranks.
Counts for each rank would be sharper, but make the record grow with the job, and mean nothing after a reshard. Past 1,024
names, regions are counted in 1,024 groups by a hash of their names, which bounds the reports. At first they all counted as one past 256,
and a single mask that shrank then hid a gain in any other.

The counts are in the record and not in the agent or the leader. So the first checkpoint after a restore, in any allocation,
has something to compare with, and a rollback takes the comparison back with it.

An exact comparison is right for a fixed mask, but a mask that moves, such as sea ice, would pin at every other checkpoint.
The first rule gave up on exactness once a count had changed, and asked that half of the fewest finite values ever seen be gone. That was wrong
twice. Ten cells that were unset at the first checkpoint disarmed it for the run. And the mark moved up with each checkpoint, so NaNs that
spread over a twelfth of an array at a time were seen only when 1,100 of 1,200 were gone.

Now any rise is a gain, until the count has fallen eight times, and again once it has lain still for three checkpoints. In between, and across a
change of size, it must pass the worst gain so far by a quarter. That mark moves only with a gain, so a creep crosses it. The price is up to
eight false alarms for a mask that moves, and a checkpoint pinned under such a mask may already have a few NaNs. Counts cannot tell those apart.

Releasing a pin as soon as its NaNs have gone was weighed too. A model that turns NaNs into zeros would then lose its only clean checkpoint.

## One pin

Options, weighed on paper:

- Pin at each gain: hundreds of pins.
- Pin once until someone looks: a false alarm in the first hour disarms the guard for the run.
- Keep the first pin and replace the latest: a blow-up that reaches a tracer late would replace the true clean checkpoint with a bad one.
- **Group gains into blow-ups.** A gain joins the last one, unless that has shrunk, as only masks do, or has lain still for three
  checkpoints and the region is new to it. Three stand at most. The newest that has shrunk gives up its pin to a fourth; before that, three false alarms disarmed the guard.

The pin follows from the records: before it collects, the leader pins for any saved record whose blow-up is newer than the
store log's `last_blow_up`. Nothing is lost if a leader or a whole epoch ends between the save and the pin, with the store down.

`TestWhichCheckpointsArePinned` has the stories. The eight falls, the quarter and the three checkpoints are judgement; no real model's moving mask was measured.

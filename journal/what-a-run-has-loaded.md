# What a checkpoint has, and what a run has loaded

Eight bugs of 0.5.0 had two roots. On as many ranks as before, a rank saw only its own shard, so a field that had moved to it seemed new.
And whether a run continued its checkpoint was judged by what it next *saved*: by each rank for its own names, and by the leader for whole arrays.
That let a run save cells that nobody had loaded, and refused runs that had loaded everything and then changed.

## The rule

- Every probe gives the arrays of the whole job. `kedge_has`, `kedge_saved_size`, and Python's `in`, `get` and `[]` answer from the rank's shard, and then from those.
- With its end of a restore, each rank says how many saved cells of each array it has taken. The leader adds them up, and its verdict names the arrays that are not wholly loaded.
- Until the run has saved, a rank may not save a part of such an array that it did not fill, and the leader refuses a checkpoint that lacks such an array.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who sees the job's arrays? | Every rank of every checkpoint | A checkpoint with plain regions cannot move, so a rank would be told of a field that it cannot load. Each of its ranks must load all that it saved anyway, and a second owner fails the sum or the check for overlaps. |
| | **Every rank of a checkpoint that fits any layout** | Chosen. |
| What does `list(saved)` give on as many ranks? | All arrays | It would break `for name in saved: saved.into(name, state[name])` in a coupled model that has not moved. |
| | **The rank's own names** | Chosen. A program that misses a field this way is refused at its save. |
| How is a load judged? | By boxes | Exact, but the record has only covering boxes, and the verdict would have to hold every node's. |
| | By refusing each block that its rank did not fill | It refuses ice that spreads, and tiles that are passed on, before the first save. |
| | **By counts of cells** | Chosen. One number for each array and node. |

## Limits

Two ranks that load the same cells count them twice, and can so hide cells that nobody took. The pin for a late block therefore stays.
A record of 0.5.0 or earlier does not say how many cells an array with land has. At first such an array never counted as wholly loaded, and [a tester showed](bugs/old-land-bars-new-tile.md) that this stopped a right program. The cells of its boxes now stand in. They are too many only if a bundle had over 32 boxes.

## Cost

These are reasoned, not measured. A restore on the same layout sends each node the list of arrays, without the outputs, as one on another layout always did.
Each rank makes one more round trip to its agent. A save costs nothing more.

# Which checkpoint to keep when a mask of NaNs moves

The guard sees only a count for each array. While a mask moves, a blow-up shows some checkpoints after it began, so a clean one must be kept beforehand.

- **The start of the present unbroken rise** is too late. While the mask falls by more than the NaNs spread, the count still falls, and that checkpoint is ruined.
- **The lowest count ever** is clean, but may be months old.
- **The latest fall to the previous trough or below** is what we keep. Spreading NaNs lift every trough, so the point stops advancing. In a healthy run it advances at about every other trough.
  If troughs rise for good reasons, it grows old, which costs time and no answer.

A pin for the point would be written at every trough, and would hold copies on the nodes. So retention reads the points from the newest records, and keeps the newest
durable checkpoint up to each. That needs no log entry and no room on the nodes, and a rollback takes it back with the record.

Arrays have their troughs at different times. Keeping only the oldest point would delete the next one before its turn came. So a record has at most three, and when
all are in use a calm mask moves to the newest of them, which in time frees the older ones. A mask at rest has none, since its next gain is seen at once.

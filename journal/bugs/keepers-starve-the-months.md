# A chain with keepers can starve its kept checkpoints

A model found it. The tree has no script for it. Its trial takes up to 4 minutes, and depends on the clock.

**How it shows.** A chain has `--keeper-job` and a rule in steps, and its next job starts at once. A hand-over drops the drain of a kept checkpoint. The next job drains only the one that it got, counts those that are owed, and stops at once. So no further one reaches the store, and each allocation is given back after one drain. It was seen with allocations about seven drains long.

**Cause.** The newest checkpoint goes first in each allocation, and the stop allows 1.5 drains for each owed one even if keepers will take them.

**Fix.** None has been tried yet. This one is proposed. Carry the owed checkpoints' turn across a hand-over, and do not hand over while the job's own nodes have time to drain.

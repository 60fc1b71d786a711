# A chain with keepers can starve its kept checkpoints

A model found it. Test: `TestABacklogIsNotLeftToKeepersTwice`. `test/measure/keepers-starve-the-months.sh` shows it under Slurm, but takes 3 minutes and depends on the clock, so the CI does not run it.

**How it shows.** A chain has `--keeper-job` and a rule in steps, and its next job starts at once. A hand-over drops the drain of a kept checkpoint. The next job drains only the one that it got, counts those that are owed, and stops at once. So no further one reaches the store, and each allocation is given back after one drain. It was seen with allocations about seven drains long.

**Cause.** The newest checkpoint goes first in each allocation, and the stop allows 1.5 drains for each owed one even if keepers will take them.

**Fix.** A job that stops for its deadline, while the store still lacks a pin or an owed checkpoint of an earlier allocation, drains on its own nodes. It goes to its keepers once those are durable, or when only the time for the hand-over is left, or if the store fails or stands still. So nothing is passed on twice while there is time. In the script, seven of eight months were then durable, where one had been.

**What failed.** The first idea gave the backlog the first turn in each new allocation. That is the commit "catalog: try an heir that begins with its backlog". Four of eight months became durable, but allocations stayed two drains long, and the backlog still grew. It also let the newest durable checkpoint age.

A successor with a model could be called later for the same reason. That was not built: if the backlog did not fit in the allocation, it would then end with no heir.

**Cost.** Such an allocation holds all its nodes for those drains, as it would with no keepers. A job that gets its inherited checkpoints to the store before it has to stop is not affected.

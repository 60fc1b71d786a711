# `kedge import --force` leaves out the end of a VeloC round, and the restart goes back to what the store had before

Script: `test/privileged/veloc/veloc-forced-import-drops-round.sh`.

A model found it. The class is WRONG, and the trigger is plain use. Release 0.5.0 had it too, and 91f92e0d misses this case.

The manual says that Kedge exports the last version that all names have, and an import replaces the job's work.

An export has ocean 20, with the end of round 10 inside it. It is imported with `--force` into a store that has a trial's checkpoints, and is called durable with no warning. When the program asks for ocean up to 10, Kedge rolls the store back to the trial's version 1, and restores that.

`ImportAll` in internal/ops/archive/rounds.go drops the earlier checkpoints whenever `Force` is set, and does not say so.

**Fix.** An import always commits the export's earlier checkpoints first. One of several processes cannot, so it is refused, and says how to import them one by one.

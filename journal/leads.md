# Leads with no script

Models that tested the fixes saw each of these once, or only by reading. None is a confirmed bug yet.

## The leader

- After `kedge recover` has pinned what a reset left, a job of another name can save. A rollback to a recovered checkpoint then succeeds, but the first job is refused, with advice to reset.
- After an I/O error during `kedge verify`, `kedge list` with no agents called whole checkpoints lost. After a `recover`, it listed one that lacked a bundle as durable.
- `kedge unpin` with no agents says that an undrained pin was deleted, though nodes may hold it.
- A second `kedge run` in an allocation with a node down found no leader for two minutes.
- A dead disk's list of undeleted files may grow without bound.

## The store

- A link that is pointed at a new, empty store is refused if the old target's mount is gone.

## Libraries and launches

- A resharded restore may ignore the halos of saved blocks that have no interior.
- A mismatch that only an output's running sum finds fails one rank alone, and its retry may hang.
- A rank that freezes between its check of an output's claim and its cut can still cut the next launch's file.
- Two SCR jobs that route one directory sweep each other's files, and a replaced launch's `SCR_Finalize` may put old files back.
- A script that changes from `srun` to `mpirun` between two runs of one allocation may be given other ranks' restart files.
- A Slurm task prolog that prints would end the manual's loop at once.

## Tests that are less strict than they were

- `programs_test.go` in `internal/launch/watched` allows a set of plots before a program's first whole set. `review/field-before-first-set` shows that bug.
- `known/pause-after-lazy-required` also passes a call that makes few page faults and sleeps little, however long it computes.
- `libraries/many-files-pause` is expected to fail by a time limit, so a much faster machine would pass it.
- The tests of where ranks go after a spare no longer check the placement of an `srun` with its own `--nodelist`.

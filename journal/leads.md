# Leads with no script

Models that tested Kedge or its fixes saw each of these once, or only by reading. None is a confirmed bug yet.

## The leader and the nodes

- A backup that is copied over its store may not bring back a pin whose checkpoint is still listed, or that shares a directory.
- `kedge clean` reads back only those checkpoints that live nodes hold.
- With a `kedge://` store, the notes of unheard pins may outlive a reset.
- A recorded run stood still twice while a rack lost a third of its packets. That was not diagnosed.

## Not tried

Heterogeneous Slurm jobs under faults, a halt that races a leader's death, resharding on a sick node, MPICH, Open MPI 5, a real sshd and real NFS.

## Tests that are less strict than they were

- `programs_test.go` in `internal/launch/watched` allows a set of plots before a program's first whole set. `review/field-before-first-set` shows that bug.
- `known/pause-after-lazy-required` also passes a call that makes few page faults and sleeps little, however long it computes.
- `libraries/many-files-pause` counts system calls, and so no longer bounds the time of the call or covers a skipped one.

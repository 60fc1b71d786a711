# Leads with no script

Models that tested Kedge or its fixes saw each of these once, or only by reading. None is a confirmed bug yet.

## The leader and the nodes

- When the leader's rack lost a third of its packets, saves stood still for 30 to 40 s in two runs, until a leader outside it had taken over. Why that takes so long was not diagnosed.
  With ranks in that rack, nothing was saved in the 90 s that the loss lasted, and saving resumed after it.

## Not tried

Heterogeneous Slurm jobs under faults, a halt that races a leader's death, resharding on a sick node, MPICH, Open MPI 5, a real sshd and real NFS.

## Tests that are less strict than they were

- `programs_test.go` in `internal/launch/watched` allows a set of plots before a program's first whole set. `review/field-before-first-set` shows that bug.

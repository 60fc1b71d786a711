# Leads with no script

Models that tested Kedge or its fixes saw each of these once, or only by reading. None is a confirmed bug yet.

## The leader and the nodes

- When the leader's rack lost a third of its packets, saves stood still for 30 to 40 s in two runs, until a leader outside it had taken over. Why that takes so long was not diagnosed.
  With ranks in that rack, nothing was saved in the 90 s that the loss lasted, and saving resumed after it.
- When two racks lose each other and the leader has its majority in the smaller one, the larger stays down for as long as that lasts. Whether `kedge run` copes was not tried.
- `savedPin` may hide a missed pin, if a later record carried the notice of a pin that was committed and never saved.
- A diskless node near its memory limit drops copies of durable checkpoints even while the store is down. Eight restores in one recorded run failed, perhaps for that.
- In an outage the nodes spare only the newest checkpoint, and not the end of its VeloC round. Round ends that wait for the store do not count towards the eight that may.
- In a simulation with four VeloC names and a lagging store, the newest durable checkpoint lacked its round at one moment in a thousand. With five histories, a job keeps 13 checkpoints where it kept 3.
- With `--keep 1000`, saves slow to 100 ms each and worse.
- Under faults, `kedge verify` once said that a node does not hold a bundle, which may have been a false alarm.
- A backup that is copied over a store which has used its epoch numbers again can have the same directory names. `kedge events --follow` may miss events after a backup is put back.
- With the test store `kedge://`, notes of unheard pins outlive a reset, which gives a false status 11.

## The launcher and the libraries

- Rolling forward after more than 64 cuts of an output should fail. If a user deletes the empty `NAME.cut-N` of a failed move, a later cut may be misread.
- Watched files named like `t{step}/amr_{step}.{rank}` had whole sets passed over in two runs, which ended with 70.
  Fifteen later runs of such names all ended with 0. They had four or five ranks on one or two nodes, and some had outputs, a crash, or ranks that drifted apart.
- With a spare, a script's `srun -n $SLURM_NNODES --ntasks-per-node=1` ran twice on the first node.
- The stand-in for `sbatch` fails under `ulimit -v 400000`.
- Python's guard against a step that is set late cannot fire for a restore from step 1.

## Not tried

Heterogeneous Slurm jobs under faults, a halt that races a leader's death, resharding on a sick node, MPICH, Open MPI 5, a real sshd and real NFS.

## Tests that are less strict than they were

- `programs_test.go` in `internal/launch/watched` allows a set of plots before a program's first whole set. `review/field-before-first-set` shows that bug.
- `TestRetentionAgreesWithANaiveModel` lets a rollback to an abandoned checkpoint delete any durable one, which is more than `tools/undone-rollback-deletes` shows.

# Leads with no script

Models that tested Kedge or its fixes saw each of these once, or only by reading. None is a confirmed bug yet.

## The leader and the nodes

- When the leader's rack lost a third of its packets, saves stood still for 30 to 40 s in two runs, until a leader outside it had taken over. Why that takes so long was not diagnosed.
  With ranks in that rack, nothing was saved in the 90 s that the loss lasted, and saving resumed after it.
- When two racks lose each other and the leader has its majority in the smaller one, the larger stays down for as long as that lasts. Whether `kedge run` copes was not tried.
  A job under `kedge run` once stood still for 75 s, when one rack had just thawed and the leader's was then cut off. The leader kept its lease with 3 of 9 nodes up.
- `savedPin` may hide a missed pin, if a later record carried the notice of a pin that was committed and never saved.
- A diskless node near its memory limit drops copies of durable checkpoints even while the store is down. Eight restores in one recorded run failed, perhaps for that.
- With `--keep 1000`, saves slow to 100 ms each and worse.
- Under faults, `kedge verify` once said that a node does not hold a bundle, which may have been a false alarm.
- `kedge events --follow` may miss events after a backup is put back.
- `kedge recover` twice listed a checkpoint as durable while its manifest's second copy was missing, and `kedge verify --store-only` then exited with 7.
- A checkpoint that the rule was owed was dropped after a restart with full disks, perhaps since the room for those goes by the smallest node's cap.
- An agent that was restarted on an old disk once logged nothing and never joined. The test's own harness may be to blame.
- With the test store `kedge://`, notes of unheard pins outlive a reset, which gives a false status 11.
- A node's old record of a checkpoint that was rightly deleted twice came back as lost, and `kedge verify` then exited with 7.
- With agents running, `kedge recover` drops an unpinned checkpoint whose directory is away, and `kedge verify` does not find it once that is back.
- Without `kedge run`, a pin that was skipped 0.15 s before a power cut was once forgotten.
- By the code, `kedge export ID` has no time limit for a drain that cannot end.
- By the code, a third check that waits 30 s behind two others on one node may make `kedge verify` report a false failure.
- By the code, a run that outlives its epoch, and commits before its parent's record is known, may reset the job's clock and miss a comparison of NaNs.
- `kedge status` does not say that a restore waits for the store. By the code, that wait can also hold a checkpoint that was reported saved, if only the nodes know of an earlier gap.
- A rank's wait for durability does not wait for the log entry of a mending, though `kedge drain --wait` does.

## The launcher and the libraries

- Rolling forward after more than 64 cuts of an output should fail. If a user deletes the empty `NAME.cut-N` of a failed move, a later cut may be misread.
- Watched files named like `t{step}/amr_{step}.{rank}` had whole sets passed over in two runs, which ended with 70.
  Fifteen later runs of such names all ended with 0. They had four or five ranks on one or two nodes, and some had outputs, a crash, or ranks that drifted apart.
- With a spare, a script's `srun -n $SLURM_NNODES --ntasks-per-node=1` ran twice on the first node.
- The stand-in for `sbatch` fails under `ulimit -v 400000`.
- On a relaunch, making a missing slot's directory early seems to cost that slot's first set, which 0.3.0 saved.
- If a job crashes and resumes on fewer ranks, the outputs of the ranks that have gone keep their rows past the checkpoint.
- Python's guard against a step that is set late cannot fire for a restore from step 1.
- A Python list of 200,000 small lists behind a setter once paused a call for 0.8 s on a busy machine, against 0.11 s in 0.3.0.
- A program with no communicator that closes Kedge and opens it again got `KEDGE_EREPLACED` at each launch when one rank's last call was 14 s late.
- In a job of four nodes with one spare and two tasks a node, a script's `srun -n 4` places its ranks 2, 1, 1. 0.3.0 gave 2, 2, as a plain `srun kedge files` does.
- A watched program that writes a slot's mesh only when it is missing once had whole sets passed over.
- A link in another slot is saved as a link, so it comes back dangling if its target is lost too. A slot that a restore has emptied gets the newest time, which misleads `ls -td`.
- With a full store and one domain, a job with no deadline waits for room for its first save even after a signal or `kedge halt`.
- A stop during a restore that waits for the store says "stopped, to be resumed", but exits with 1 after `--node-wait` if the store stays down.
- By the code, a program that probes and never restores could have a real hang excused while the store is down and most nodes are away.
- A rank that called only `kedge_advise` was reported as silent, also by 0.3.0.
- By the code, with slots named `a` and `b`, almost any pointer's text counts as naming a set.

## Not tried

A halt that races a leader's death, resharding on a sick node, a real sshd and real NFS.

## Tests that are less strict than they were

- `programs_test.go` in `internal/launch/watched` allows a set of plots before a program's first whole set. `field-before-first-set` shows that bug.
- `TestRetentionAgreesWithANaiveModel` lets a rollback keep every durable checkpoint until the next save, as the fix of `undone-rollback-deletes` does.

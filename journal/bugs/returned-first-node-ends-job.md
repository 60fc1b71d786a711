# A first node that returns ends the requeued job

Script: `test/bugs/review/returned-first-node-ends-job.sh`. A model that tested Kedge under Slurm found it. It is open, and 0.3.0 has it too.

**How it showed.** The first node was frozen, and the job was requeued. When the node returned, its old `kedge run` launched into the new allocation, and the new one gave up with 70.

**Cause.** The supervisor follows the store to any leader, and compares that leader's allocation with its own only before the first launch.

**Why it is open.** No fix was built. It should end at once, and touch nothing in Slurm, when the leader is of another allocation.

# One bad node ended a campaign, beside idle spares

Scripts: `bad-node-never-replaced.sh`, `crashing-node.sh`, `crashing-nodes-under-mpirun.sh`, `hanging-node.sh`, `member-evicts-bad-node.sh`, `slow-node.sh` and `model-bug-blames-no-node.sh`. A model that ran 0.6.0 under Slurm found it.

**How it showed.** A node killed every rank on it, while its agent stayed well. `kedge run` launched there four times, and gave up.

**Cause.** Only the leader could call a node bad, and it sees agents. Whatever happened to the ranks was put down to the program.

**Fix.** The supervisor [tries such a node by experiment](../bad-nodes.md).

**Cost.** A bug that strikes all ranks at once may take four more launches before the job gives up.

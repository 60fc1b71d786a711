# Several runs in one Slurm job piled up on its first node

A model found both faults as a new user of 0.4.0.

`ensemble-piles-up.sh`: each `kedge run` gave its ranks the job's first nodes, however many were idle.
`hosts-ignored-by-srun.sh`: with `--hosts`, Kedge took itself to be outside Slurm, and gave srun no list. Its log named nodes on which no rank ran.

**Fixed.** Runs keep clear of each other's nodes, and `--hosts` selects some of the job's. [Ensembles](../ensembles.md) has the design, which `eight-members.sh`, `requeue-waits-for-members.sh` and `lone-nodes-replaced.sh` test.
`pbs-example.sh` does the same for [PBS](../pbs.md), whose node file was ignored.

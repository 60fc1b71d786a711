# A large job stalled Slurm's controller, and never started

Scripts: `test/privileged/slurm/listed-ranks-stall-controller.sh` and `thousands-of-nodes-launch.sh`. A model found it in 0.6.0, on a real controller. Its trigger: plain use, at Halyard's size.

**How it showed.** With 260,096 ranks, no step was made in 400 s. The controller answered nobody for 15 s at each try. Plain srun takes 0.2 s.

**Cause.** Kedge gave srun a line for each rank, and Slurm's work on that list grows with its square. So does that of both kinds of `mpirun`.

**Fix.** Above 32,768 ranks, a launcher gets a line for each node. [Placing many ranks](../placing-many-ranks.md) has the ways that were compared, and what a spare now moves.

**Tests.** The first script, which failed on 0.6.0, has real agents on eight large nodes. The second has 2,048 nodes, eight kinds of launch, and a loss in each. `TestALargeSrunGetsALineForEachNode` and `TestALargeMpirunGetsALineForEachNode` go to 8,192 nodes.

**Cost.** In a large job, a loss moves the ranks of all nodes up to the nearest spare. Two kinds of watched job with files on their nodes are refused at that size.

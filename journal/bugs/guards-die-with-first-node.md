# Both guards died with the first node

Script: `test/privileged/launch/guards-die-with-first-node.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The first node dies with both guards. The job stays RUNNING with no script.

**Cause,** by the finder's reading. slurm/guard.go:33.

**Fix.** Every other node is a guard, up to eight, which are spread evenly over a larger job. Each member of an ensemble has two, on random nodes, where all used to have the same two.

**Cost.** Up to six more steps of one task. A job of ten or more nodes is still stranded if its first node and all eight die within the seconds that it takes to replace a guard. One on every node would put a process beside every rank.

# A model's own bug shrank a job, node by node

Script: `model-bug-shrinks-job.sh`. A model that tested `--sizes` found it. It was never released.

**How it showed.** Rank 0 now and then crashed twice in a row, wherever it ran. Each time its node was called at fault, and the job ended on two of four sound nodes.

**Cause.** The judge stopped following a rank once the job had another size, so nothing could clear such a node.

**Fix.** A slot keeps its ranks' numbers when a job shrinks, so it is followed as before, and that slot then shrinks the job only in place of giving up. Such a case also stays in doubt. The next relaunch uses the node again, which either clears it or proves it bad.

**Cost.** With no spare left, a node that is really bad costs a third relaunch.

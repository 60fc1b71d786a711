# A checkpoint that was to be pinned was deleted as its nodes joined

Script: `late-nodes-bring-parts`, also with `HOW=rollback`. A model that tested the operator's tools found it.

**How it showed.** After a backup was put back, or after `kedge rollback --pin-newer`, the job went on on other nodes. When the four old nodes joined, their newest checkpoint was deleted with no pin.

**Cause.** Only a whole checkpoint is pinned. The first node brought the record and a part of the data, and retention collected it before the others had connected. The earlier scripts had two nodes, each with a whole copy.

**Fix.** Retention leaves a checkpoint that would be pinned if it were whole. It does so for `--restore-wait` after any node has joined, and for as long as a part of it is here and a node that it names is away.

A model that tested this showed with `awaited-part-keeps-dead-node` that no dead node then left the roster, since that waited for a repair of the part, which is never made. It no longer waits for that.

**Tests.** The scripts.

**Cost.** Such parts take room on the nodes until the job needs it, and `kedge list` shows them as passed over meanwhile. In a cluster of more than 16 nodes, one that has no record still drops its copies if it joins long before any that has one.

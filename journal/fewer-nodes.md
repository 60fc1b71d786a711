# Going on with fewer nodes

A checkpoint of blocks has long resumed on any number of ranks, but only when a person changed the command. With two spares, three quarters of Halyard's allocations run out, and each then waits 10 minutes and queues again, for 33 hours at one real site.

**Who declares the sizes.** Kedge can see that a checkpoint is portable, but not that a model divides its grid on 1,016 ranks. A call in the library would need four bindings and a place in the stored format, and would say nothing before the first launch has saved. A flag of `kedge run` needs neither, and the sizes belong with the command's `-n`.

**The size is a function of the nodes.** `sizer.resize` runs wherever a spare would be chosen, and takes the largest size for the nodes that are usable. So shrinking, growing after any relaunch, and a first launch with absent nodes are one rule. What a restore takes is left to the restore.

| Question | Answer | Why not the other |
|---|---|---|
| Pack the same ranks onto fewer nodes? | No node gets more than the fullest had. | On full nodes two ranks on a core halve the whole job's speed. |
| Wait for the node first? | For 5 s, in which an agent is started again. | To wait as long as a relaunch takes is the best bound if nodes come and go at random. But a repair takes a day, so that would add 5 minutes to nearly every loss. |
| Grow by a kill just after a save? | By the stop of `kedge relaunch`. | A kill waits for the next save, counts as a failure, and may leave strays. |
| Shrink for a node that crashes now and then? | Only for one that fails twice in a row. | Unlike a swap with a spare, that has a price, and [a model's own bug](bugs/model-bug-shrinks-job.md) must not pay it. |

A launch must save before the job grows, so a node that comes and goes cannot keep it from getting on.

**A wrong guess.** The ocean model's result does not depend on its ranks, so it was taken to be portable. It protected plain bytes. The first test ended in the warning that names such a region, and the model now protects blocks.

**Measured** on one machine, with the ocean model under Open MPI on five nodes: from the loss of a node to the resumed job took 4.9 s, of which 4.7 were the wait. Growing took 0.44 s from the advice, and repeated no step. 0.6.0 stands still for 600 s and leaves.

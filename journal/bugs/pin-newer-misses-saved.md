# `--pin-newer` left out checkpoints that only the nodes had

**Found by** a model that tested the operator's tools.

**How it showed.** With no agents running, `kedge rollback --pin-newer` succeeded. A newer checkpoint that was saved but not
durable got no pin, and was deleted as the job went on.

**Cause.** The command pinned what its catalog had, and on the store alone that is the durable checkpoints. With agents, it also
left out any that was out of reach at that moment.

**Fix.** The rollback's gap says that it pins, and any leader pins a whole checkpoint that turns up in it, unless an earlier gap
had passed that over. It has to be whole because a node can also bring the record of one that was deleted long ago. Those that the
command knows of are pinned unless they are lost.

**Tests.** `TestARollbackPinsWhatItLeavesThoughThatIsOutOfReachOrUnknown`, and the script.

**Cost.** `Gap.pins` is a new field. If an unknown checkpoint's nodes stay away until the job has saved, what the other nodes hold
of it is still dropped.

# A restore that failed in mid-run left checkpoints allowed

There is no script. A model that tested the clients and connectors suspected both faults from the code.

**How it showed.** A running program restores, the call fills some regions and then fails, and the program checkpoints. That mixture of two steps was accepted,
unless the rank had all its own bytes of a checkpoint that it had not restored before.
After `KEDGE_ELOST`, `kedge_saved_size` also went on giving the lost checkpoint's sizes.

**Cause.** A failed restore stopped checkpoints only before the run's first restore or checkpoint. The probed list was kept until the next probe.

**Fix.** A restore that has written to a region and failed stops checkpoints until one succeeds, or `KEDGE_REPLACE` is given. `KEDGE_ELOST` drops the list.
Other errors keep it, since one rank alone may then ask what the checkpoint has, and a new probe would wait for the rest.

**Test.** `TestARestoreThatFailsInMidRunStopsCheckpointsAndForgetsItsChoice`. **Cost.** None.

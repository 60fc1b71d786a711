# The pin of the last full layout was forgotten

**Found by** a model that tested the record of a job's history.

**How it showed.** During a store outage, the job resumed on a layout that left cells out. The agents restarted before the store
was back, and the only checkpoint with those cells was then deleted.

**Cause.** The pin was in the leader's memory alone, while the checkpoint that made it necessary was safe on the nodes.

**Fix.** The new checkpoint's record names the one that it holds, and every leader pins from the records. The pins of `kedge
rollback --pin-newer` had the same weakness, and now travel with its gap.

**Tests.** The script.

**Cost.** None.

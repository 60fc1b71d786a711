# A missed pin was recorded as step 0

Script: skip-misses-pin-of-step-0. A model that tested the client libraries found it.

**How it showed.** One rank called `kedge_skip` where the others pinned. `kedge run` named step 0 as missed, so pinning the real step again never cleared it.

**Cause.** `kedge_skip` has no step and sends 0. The node and the leader both took an attempt's step from whoever came first.

**Fix.** Both now take a skipped attempt's step from the first rank or node that asked for the pin.

**Test.** The script, which fails on 0.3.0. **Cost.** None.

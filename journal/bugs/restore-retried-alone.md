# A wrong output failed the restore on one rank only

Script: restore-retried-alone. A model that tested the clients and connectors found it.

**How it showed.** Rank 0's output had been replaced. It got `KEDGE_EMISMATCH` while the others succeeded, and its second try waited for ever.

**Cause.** Outputs were looked at only after the ranks had agreed on success.

**Fix.** Each rank tries its outputs, without changing them, before it reports. So all ranks fail together. The cut still comes after the leader's answer, which keeps a replaced run from making it.
At first the trial [left out the running sum](sum-fails-one-rank.md). [An error during the cut](cut-fails-one-rank.md), such as a full disk, still fails one rank alone.

**Test.** The script, which fails on 0.3.0. **Cost.** Each output's ends are read twice.

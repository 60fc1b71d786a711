# A second allocation took over a full store

Script: `full-store-second-allocation`. A model that tested the control plane found it.

**How it showed.** The store's file system was full, and the job went on saving to its nodes. A second allocation, started by mistake, claimed the
store with the reserve, ended the running job, and restored an old step.

**Cause.** A leader does not spend the reserve on renewals, so its lease stood still, and a still lease meant a dead cluster.

**Fix.** Before it claims over another allocation, an agent asks the lease's addresses, and refuses to start if one of them leads. A copy of a store
does not ask, since its lease names the original's leader.

**Tests.** `TestAnotherAllocationRefusesAStillLeaseWhoseLeaderAnswers` in `internal/control/epoch`, and the script.

**Cost.** Up to 2.25 s more before a new allocation's claim in a small cluster, if the old nodes are silent. An allocation that cannot reach the old leader still takes a full store over.

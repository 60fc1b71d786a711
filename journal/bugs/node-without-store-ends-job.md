# One node without the store ended a job that had spares

Script: `test/privileged/stalls/node-without-store-ends-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** In a restart from the store, one node's mount fails (or hangs). `kedge run` launches three times on the same nodes, exits with 70 and advises a rollback. Four spares stay idle, and Blame names a bystander.

**Cause.** A failed restore never counted against its node, and the trials left out bundles that the store has.

**Fix.** A node on which a restore has failed now tries those too. As in [deaf-spare-loses-saved](deaf-spare-loses-saved.md), it is called sick if a second node can read what it cannot.

**Cost.** Two launches fail first.

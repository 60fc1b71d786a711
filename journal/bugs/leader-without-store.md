# A leader that alone had lost the store stayed the leader

Script: `leader-without-store`. A model that tested the control plane found it.

**How it showed.** The leader's node lost its mount, and nothing became durable again, though the store and the five other nodes were well.

**Cause.** Only the leader writes the log and the manifests, and nothing moved the lead for that reason.

**Fix.** After 5 s without a renewal, the leader asks the other voters to renew the lease for it, and hands over to the first that can. See
[the lease's rules](../who-keeps-the-lease.md).

**Test.** The script.

**Cost.** During an outage of the store, each voter tries one write every 5 s. If every voter has lost the store and other nodes have not, the lead stays where it is.

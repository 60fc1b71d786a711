# A member could take no spare while the shared file system was down

Script: `test/privileged/launch/member-needs-store-for-spare.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** During an outage of the shared file system, a member that loses a node cannot claim a free spare. A plain job resumes at once.

**Cause.** `claim` in reserve.go.

**Fix.** Two things needed it: the claim, and the new agent, which reads the cluster's key and its leader's address from the store.

A member now reads the ensemble's log every 5 s. If a claim fails, or hangs while its leader cannot reach the store, it borrows a spare that was free, and claims it once it can. An agent on a spare holds an abstract socket there, so of two members that borrow one node, only one gets it. The other gives it back after 30 s, and takes the next.

A spare's agent that cannot read the store asks its `kedge run`, which has read the key beforehand. srun's streams are not encrypted, so the answer is sealed to a key that the agent has just made. That keeps out one who listens, but not one who can rewrite those streams.

Two other ways were weighed. Idle agents of every member on every spare would cost a process for each pair. A fixed share of the spares for each member would end their sharing.

**Test.** The script, which failed before the fix.

**Cost.** One read of the shared directory every 5 s for each member. `test/privileged/ensemble/two-members-borrow-one-spare.sh` has the race. A member that joins before a loan is in the log may be given that node, and then loses time on it or shares it.

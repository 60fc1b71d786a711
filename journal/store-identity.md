# A store's identity

**The problem.** A store's identity was its first certificate. So whoever wrote credentials first decided it, even an old leader, and a store that had lost it got a new one with no word. The nodes' copies are filed under it.

**`kedge init` makes it.** It goes into entry 0, so `init` is still one exclusive create. The agents still race for the credentials, [which tries the file system](making-a-store.md).
An `identity.pem` beats entry 0, since a store may be copied over a new one. A store of an earlier release keeps the identity that it had.

**When it is lost.**

| Option | Why not |
|---|---|
| Put it in each manifest | It does nothing for the stores that exist, and adds a certificate to every commit. |
| Adopt any directory for the same path | There may be several, and copies of 0.3.0 name no path. |
| A flag in the log | Agents choose their directory before any of them has claimed. And the first stores have no identity but their certificate, rightly. |
| **Another name on the certificates of credentials** | Chosen. An identity that was taken from them then shows that by itself, on every node and for ever. |

An agent with such an identity refuses to start beside undrained copies that may be the job's, and says how to rename them.

**A copy at the same path** has the identity, the key and the lease. Only a fresh write tells the two apart. A nonce from the command would need a write that a full store refuses, just when an unpin is needed.
So the leader writes a log entry, which can draw on the reserve, and the command looks for it. If the leader cannot write for 3 s, the command goes ahead, or an outage would hold up `kedge halt`.
A copy is then not noticed.

**A `checkpoints/` that is a mount of its own.** One mark within it would make a purge of that mark look like an unmount, and stop the nodes from mending any store. So only a store that is seen to have such a mount gets marks,
one on each side, and a missing inner one counts only while nothing is mounted there. A copy has both.

**Not built.** A handle that checks the identity before every write. The leader checks its log before each of its jobs, and now before the credentials. `kedge run` posts a notice only to a log that has had its leader's epoch. A node's bundle is still written unchecked. In another job's store it has
no manifest, and the leader's own look keeps it from counting.

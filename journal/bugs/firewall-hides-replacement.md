# A firewall keeps a replaced allocation from being told

Script: `firewall-hides-replacement`. It is what the fix for [old-allocation-saves](old-allocation-saves.md) had left, and a model that fixed the leader made it repeat.

**How it shows.** An allocation has lost the store, and a firewall refuses connections to it while its successor starts. After the firewall is gone, the old run is told that its checkpoints are saved. None becomes durable, or is ever restored.

**Cause.** A leader takes a refused connection for an agent that has ended, and does not try again.

**Why 0.4.0 left it.** The two cannot be told apart, so the leader would have to go on knocking at the ports of every earlier epoch, for the whole job. Nearly always those agents have ended, and the kernel hands their ports
to other programs, such as MPI ranks of this job or of another user's. Sending those a TLS greeting would put ordinary jobs at risk, for a case that takes three faults at once.
A datagram that only an agent acts on would avoid that, but it is a new protocol, and was not built.

Having agents listen outside the kernel's range of free ports would make knocking safer, but Slurm's `SrunPortRange` often lies there, and sites' firewalls may not allow it. That was not built either.

**Fix.** The datagram was built. If a voter of another allocation refuses the connection, the leader sends the word to the UDP port of that number at each heartbeat, with an HMAC under the store's key.
That is at most five small datagrams for each of the last eight epochs. Leases now name their allocation, so nothing goes to the ports of earlier releases or of the job's own allocation.
Nodes that stay cut off from both the store and their successor still cannot know, and promises.md says so.

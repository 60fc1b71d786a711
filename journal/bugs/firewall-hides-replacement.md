# A firewall keeps a replaced allocation from being told

Script: `core/firewall-hides-replacement`. It **is open**. It is what the fix for [old-allocation-saves](old-allocation-saves.md) had left, and a model that fixed the leader made it repeat.

**How it shows.** An allocation has lost the store, and a firewall refuses connections to it while its successor starts. After the firewall is gone, the old run is told that its checkpoints are saved. None becomes durable, or is ever restored.

**Cause.** A leader takes a refused connection for an agent that has ended, and does not try again.

**Why it is not fixed.** The two cannot be told apart, so the leader would have to go on knocking at the ports of every earlier epoch, for the whole job. Nearly always those agents have ended, and the kernel hands their ports
to other programs, such as MPI ranks of this job or of another user's. Sending those a TLS greeting would put ordinary jobs at risk, for a case that takes three faults at once.
A datagram that only an agent acts on would avoid that, but it is a new protocol, and was not built.

Having agents listen outside the kernel's range of free ports would make knocking safer, but Slurm's `SrunPortRange` often lies there, and sites' firewalls may not allow it. That was not built either.

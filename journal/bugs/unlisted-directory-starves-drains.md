# One directory that cannot be listed keeps every later checkpoint from becoming durable

Script: `test/privileged/copies/unlisted-directory-starves-drains.sh`.

A model found it, on the real programs. The class is PROMISE. The trigger is a lagging store, and an error from the directory of one durable checkpoint that the rule names, while the nodes still hold it. 0.5.0 did not have it; 846e4a67 brought it.

The promise is that the system copes with a lagging drain.

In 50 calls, 26 drains begin and none ends. 0.5.0 makes steps 26 and 35 durable under the same fault. The status does warn that the store fails.

The cause is takeDrainsRoom in internal/control/coordinator/collect/gate.go. The stuck checkpoint always goes first, with no limit, even when its proof makes no progress and the drain does. So the work at risk grows for as long as that one directory is away.

**Fix.** A drain whose bytes the store is taking no longer yields to a proof that fails or has long stood still. If neither gets on, as in an outage, the drain yields as before.

**Cost.** On eight states of disk, calls are skipped during each such drain, for as long as the directory is away. The other choices were to drop the only good copies of a checkpoint that the rule names, or to make nothing durable.

**Elsewhere.** The [opposite starvation](polls-starve-read-back.md) was there too.

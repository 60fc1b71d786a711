# A replaced allocation went on reporting saves

Script: `old-allocation-saves`. A model that tested the limits that the manual admitted found it.

**How it showed.** An old allocation that could not reach the store reported three checkpoints as saved, after a new one had made its own durable. None of the three could ever be restored.

**Cause.** Saving needs no lease, so that it can go on while the store is down. The old nodes could learn of their successor only from the store.
A new allocation [asked the old leader](full-store-second-allocation.md) once, before it claimed, and never again.

**Fix.** Every leader reads the leases of the last eight epochs, and tells their voters which allocation has the store. It tries each again until it has heard, or refuses the connection.
An agent that is still in that very epoch, by its number and nonce, and in another allocation, exits as if it had read the store. Without its voters, the old allocation commits nothing.

**Test.** The script.

**What remains, and why.** Nodes that reach neither the store nor their successor see exactly what they would see in an outage of the store, in which they must save. A lease would stop them in both cases, so it was not built.
The same holds between their waking and the arrival of the word, if the successor has ended by then, and behind a firewall that refuses it as a dead agent would. Nothing that they save becomes durable, or is restored.

**Cost.** One new kind of link. A new leader reads up to eight small files, and opens a connection to each old voter. It knocks on the beat at one whose host stays silent. Agents of earlier releases cannot be told.

# A job on a copy of the store ended the original's agent

Script: `test/privileged/copies/copy-of-store-ends-original.sh`. A model found it in release 0.7.0.

**How it showed.** A job had fixed ports, and one of its voters was down as a second job started on a copy of the store. Each time that voter came back, its agent exited, as if its allocation had been replaced.

**Cause.** The copy's leader [tells the voters in the copied leases](firewall-hides-replacement.md) that they are replaced. A connection names the store's location, which keeps the two jobs apart. The datagram was sealed with the key alone, and a copy has the same key.

**Fix.** The seal covers that name too.

**Cost.** Agents of release 0.7.0 ignore the new datagram, and hear of a replacement only by a connection or from the store.

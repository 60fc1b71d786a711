# All voters lost the store, and kept their seats

Script: `test/privileged/stalls/all-voters-lose-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** 13 of 18 nodes have the store, and nothing becomes durable.

**Cause.** The lead was offered only to voters.

**Fix.** A leader that cannot renew its lease also asks three other members at a time. One that can gets a seat, and then the lead.

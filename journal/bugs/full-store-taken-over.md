# A second allocation took over a job whose store was full

Script: `test/privileged/copies/full-store-taken-over.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The store is full, and a second allocation that cannot reach the first starts without `--take-over`. Once there is room it wins the store, and the first one's agents exit, after a save that came while the store was full.

**Cause.** A lease stands still on a full store, and the claim could draw on the reserve.

**Fix.** Another allocation counts a lease as still only between two small writes of its own, which may not use the reserve. It needs none if the old voters' ports refuse it, or after `kedge recover`, so a job with a full store can still be resumed.

**Cost.** Two small writes for each agent that may claim. A firewall that refuses for living voters would still mislead it.

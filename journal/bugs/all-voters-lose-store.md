# all-voters-lose-store

Script: `test/privileged/stalls/all-voters-lose-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** 13 of 18 nodes have the store, and nothing becomes durable.

**Cause,** by the finder's reading. Only voters are offered the lead (control/cluster/handover.go:31).

**Fix.** None has been tried yet, and the script is expected to fail.

# An old list of durable copies came back after a power cut

Script: `test/privileged/copies/stale-list-costs-last-copies.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (three faults).

**How it showed.** A pin's file is purged from a store that takes no bundles, Kedge notices, and the power is cut. Another job on the same `--dir` then deletes the pin's last copies.

**Cause.** The list was not synced when it shrank.

**Fix.** It is synced at each change. Another job now also [asks the store](neighbour-deletes-last-copy.md).

**Cost.** One small sync for each durable checkpoint, in the background.

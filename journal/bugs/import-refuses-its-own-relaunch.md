# A relaunched import is refused because of its own checkpoint

Script: `test/e2e/files/import-refuses-its-own-relaunch.sh`, which is expected to fail. A model found it.

**How it shows.** `kedge run -- kedge import` loses a node during its drain. The relaunched import is refused, since the store has a checkpoint. That counts as a crash, healthy nodes are evicted, and the status is 70 or 75, though the import becomes durable.

**Cause.** The import refuses any store with a checkpoint, and `kedge run` tries a refused launch again.

**Fix.** None has been tried yet. This one is proposed. An import that finds its own step and sums in the newest checkpoint only waits for the drain, and a refusal is final.

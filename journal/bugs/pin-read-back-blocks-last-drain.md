# A pin's read-back held up the last drain

Script: `pin-read-back-blocks-last-drain`. A model found it.

**How it showed.** A job that ended soon after a pin had left the last two saved made no progress with its last drain. After `--node-wait`, `kedge run` gave up, and the last checkpoint went with the allocation.

**Cause.** No drain began while any node read the store, and a read-back's reads counted as such. A drain in a hurry stopped only new reads. Nothing counted their bytes as progress.

**Fix.** Only a restore's readers hold a drain back. A drain in a hurry interrupts the reads, and they count as headway. See [how checks share the store](../checks-share-the-store.md).

**Test.** The script, and the leader's `checks_test.go`.

**Cost.** A file whose read is interrupted is read again from its start.

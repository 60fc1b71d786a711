# A job's last drain waited for deletions

Script: `last-drain-waits-for-deletes`. A model that tested slow stores found it.

**How it showed.** On 32 nodes, with 50 ms for each operation of the store, a drain took 6 s. The job's last began 30 s late.

**Cause.** No drain began while two collected checkpoints were still in the store. The leader deleted one file at a time, and synced after each.

**Fix.** A checkpoint whose deletion has begun holds up no drain. Nor does any, once the ranks are gone or stopping, or an operator waits.
A sweep works in all 64 directories at once, and syncs only their removal. See [the store's rate](../the-stores-rate.md).

**Test.** The script holds one deletion for ever, and needs five drains to end. The simulation fails if a sweep deletes a file of the drain in hand.

**Cost.** A store whose deletions hang gains a checkpoint for each `kedge drain`, and for each run that ends.

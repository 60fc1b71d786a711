# After a rollback to an undrained pin, other nodes could not resume

Script: `rollback-to-undrained-strands-job`. A model that tested the operator's tools found it.

**How it showed.** Step 20 was durable, and step 10 only saved. The operator pinned step 10 and went back to it. The pin drained, the job saved step 15, and the allocation ended with no last drain.
On other nodes every restore failed with `KEDGE_EUNREACHABLE`, though the store had the very bytes of the rollback. `kedge export` said that the files of step 20, which were there, are
"not found in the store; put its files back". A second `kedge rollback`, which the restore's error names, got the job going from step 10. A random test of the operator's commands on a slow store came upon the export's error.

**Promise.** A restore takes the newest whole checkpoint, and stays at or after the newest durable one unless you go back (promise 4). The operator had gone back, to this checkpoint.

**Cause.** The floor stays at the passed-over step 20 until the rollback's copy, or a later save, is durable. The source's own drain does not count, since its ID is below the floor.
journal/rollback-once.md rejects a lower floor while the source is not durable, but nothing lowers it, or writes the copy's manifest, once the source is.
The copy has a drain of its own, of the same bytes, and a later save takes its turn.

**0.3.0** fails the restore in the same way, but its export gave step 10.

**What was tried.** Nothing was built. Two fixes were considered, and neither is safe by construction.

- The copy could share its source's directory once that has a manifest. But the copy may have been collected, or have a drain of its own under way. The allocation could also end between the two manifests.
- The floor could drop to the source in the entry that makes that durable, or a restore could go behind the floor to that one checkpoint. But the floor is taken to rise within an epoch: `kedge drain`, the test for foreign records and the pruning of notices rely on that.
  Going behind it would have to be taught to restores, drains, export, the launcher and both checkers.

**Fix.** [A rollback now drains its source first.](../rollback-drains-first.md)

# Records from before a backup was put back took the IDs of the job's own

**Found by** a model that checked the fixes to the leader.

**How it showed.** After a backup was put back, the job went on on other nodes, and saved a checkpoint and a pin that the store did
not get in time. The next allocation had both sets of nodes, and the old ones joined first. Their checkpoints had the same IDs. The
job's own two were deleted, an old one was drained as the pin, `kedge drain --wait` succeeded, and the job resumed from the backup.

**Cause.** A backup makes epoch numbers, and so IDs, come twice. A foreign record was refused only if the catalog already had its ID,
so whichever node spoke first won.

**Fix.** The leader adopts foreign records only after it has waited for the roster's nodes. It never adopts a record under an ID that
the store log has pinned for another call, whether or not that pin's nodes are there.

**Tests.** The script.

**Cost.** A foreign checkpoint whose ID the job has used again is deleted, even if it is the newest of them. Giving it a new ID was
the other way, but the nodes keep records by ID, so that needs a new format on their disks. For the same reason, an unpinned
checkpoint of the job's own still loses its ID if its nodes return later than `--restore-wait`. A restore may pass that one over anyway.

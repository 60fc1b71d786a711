# A checkpoint from before a backup was put back took the ID of a late one

Script: `foreign-takes-late-own-id`. A model that tested the operator's tools found it. It is what [an earlier fix](backup-takes-own-ids.md) had left.

**How it showed.** After a backup was put back, the job saved step 30 under the ID of the old nodes' step 20. Its nodes joined a later allocation after `--restore-wait`. Step 30 was deleted, and the job resumed from step 10.

**Cause.** Foreign records were adopted when the wait ended, though the job's own nodes had not spoken.

**Fix.** While nodes may be away with the job's own records, a foreign record stays on its nodes and is not adopted, if the job has run in another epoch of that number and the ID is above the floor.

The first version counted the record's own epoch too, and so hid the work after a backup of a running job while a node was away. A model that tested the fix showed that with `backup-hides-later-work`.

**Tests.** The scripts.

**Cost.** In that case `kedge list` shows the foreign checkpoint only once those nodes are back, the job has saved, or `kedge recover` is run.

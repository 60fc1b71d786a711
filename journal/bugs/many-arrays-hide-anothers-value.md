# With over 4,096 arrays, a rank is told that the checkpoint lacks a value which another rank saved

Script: `test/privileged/bindings/many-arrays-hide-anothers-value.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is unusual: a job has over 4,096 arrays, and only rank 0 saves one of its `Same` values. It resumes on the same layout.

**Promise:** python.md says that if all values are blocks or the same on every rank, `in`, `get` and `[]` find one whichever rank saved it. snapshots.md says that such a job resumes on the layout that saved it.

**How it shows:** `saved.get("time", 0)` gives 10 on rank 0, and the default on rank 1. The job ends with 0. With `saved["time"]`, every checkpoint is saved and none can be loaded.

**Cause:** `crowded` in internal/format/atlas/crowd.go lists no arrays, and a look-up takes that for the absence of the name.

**Regression:** Yes, from d4a2d8ef. Release 0.5.0 refuses the first save.

**Fix.** Over 4,096 arrays are saved only if every rank has each of them, blocks too, so a rank's own list is the job's. **Cost.** Any other such job is refused at its first save, as in 0.5.0.

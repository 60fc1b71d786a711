# A bundle that was cut short counted as whole

Script: `cut-copy-loses-whole`. A model that tested [an earlier fix](copy-in-place-loses-whole.md) found it.

**How it showed.** A backup's copy was interrupted within a file of its newest checkpoint. Agents started on it, and deleted the only checkpoint that was whole.

**Cause.** Before it followed a tombstone, a sweep looked only for the names of a later checkpoint's files.

**Fix.** For a tombstone that came with the epoch's claim, the sweep also reads the last eight bytes of each bundle that the epoch did not drain itself. Reading them in
parallel was tried first, and dropped, since the simulation's store runs one operation at a time.

**Test.** The script.

**Cost.** One small read for each bundle of one checkpoint, at an epoch's first sweep, and only if a tombstoned checkpoint is still there. One more read of the log for each sweep that deletes.

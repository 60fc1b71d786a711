# A packed output lost its saved rows if its watcher was lost just then

Scripts: `test/e2e/watch/packed-as-node-is-lost.sh`, which a model wrote for what [an earlier fix](packed-month-loses-saved-rows.md) had left, and `packed-before-first-save.sh`. Both failed before the fix.

**How it showed.** The job ended with 0, the month had the steps 4 and 5, and the saved rows 1 to 3 were in no file.

**Cause.** The watcher copied the rows only after it had seen the file leave its name.

**Fix.** The rows are in [a spare](../watched-outputs-by-rule.md#always-keep-a-spare) before their set is saved, or before the first launch if the job began with them.

**Cost.** Outputs take twice their room until the program exits with 0, and each save copies and syncs its new rows.

**Earlier releases.** `old-spares-come-back.sh` checks that the spares which 0.6.0 left beside an output still restore it.

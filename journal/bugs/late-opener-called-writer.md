# A rank that only opens a file of --output is refused as a writer, if it starts later than rank 0

Script: `test/privileged/outputs/late-opener-called-writer.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is plain, and depends on timing. Every rank opens the table with `"a"` before its load, only rank 0 writes to it, and another rank gets to its `open` after rank 0 has begun its load. A collective call between the `open` and the load rules it out.

**Promise:** outputs.md only requires that no other rank writes the file.

**How it shows:** In a resumed launch, the first save of rank 1 fails with "rank 1 writes to "stats.txt"". A job in which some rank is always slow ends with 70.

**Cause:** Rank 0 now fills the file in its restore's trial, before the other ranks have come. Python's `open(..., "a")` then seeks to the end. `kdg_has_written` takes any offset above 0 for a write.

**Regression:** Yes, from 352ffdb6. Release 0.5.0 passes.

**Fix.** A restore [no longer fills the launch's file](header-for-empty-file-comes-twice.md).

**Test.** The script, which failed before that.

**Cost.** A header that goes by the file's size came again at each launch, until the file got [a primer](../priming-a-launchs-file.md).

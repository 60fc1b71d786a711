# A host or topology file of many long ranges filled the memory

Script: `test/e2e/launch/many-long-ranges-fill-memory.sh`.

**Found by** a model, from a lead.

**How it showed.** 300 lines of a million hosts each ran out of 2 GB.

**Cause.** The limit held for each line.

**Fix.** It holds for the file too.

**Test.** The script, which failed before the fix.

**Cost.** None.

# An export failed because an old pin was lost

Script: `export-fails-for-lost-pin`. A model that tested the operator's tools found it.

**How it showed.** `kedge export` drained the newest checkpoint, and then exited with 7 and advised giving up a pin that had nothing to do with it.

**Cause.** It asks for what `kedge drain --wait` does, which also fails for a pin that is out of reach.

**Fix.** If that fails, the export still goes on if the store now has the checkpoint that it wanted, or a later one.

**Test.** The script.

**Cost.** None. It still waits for the other pins to drain.

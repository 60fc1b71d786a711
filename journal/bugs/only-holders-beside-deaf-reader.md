# A job fell back if only holders could show that its reader was cut off

Script: `test/privileged/membership/only-holders-beside-deaf-reader.sh`. A model found it while it fixed the same fault with two readers.

**How it showed.** Two nodes held step 200, and the only other one could not reach them. After 58 s the job resumed there from step 100.

**Cause.** A [witness](second-reader-cut-off.md) had to be a node with no copy, since a holder read its own.

**Fix.** If there is no other, a holder is the witness. Its trial leaves its own tiers out, and so reads from a holder in another domain. If that passes, the reader is named and called sick.
With one holder and one reader, nothing can show which end is at fault, and the job still falls back after the wait.

**Test.** The script, which failed before the fix.

**Cost.** Such a job now stops with an error until it is moved or the link is mended, where it went on from an older checkpoint.

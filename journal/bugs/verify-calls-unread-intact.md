# `kedge verify` called checkpoints intact that it had not read

Script: `verify-calls-unread-intact`. A model found it.

**How it showed.** While the drain lagged, a verify stood still until retention had deleted what it meant to read. It then called all the checkpoints that had come since intact, and exited with 0, though each had a rotten file.

**Cause.** The drain took every free slot first. The check of a deleted checkpoint counted as passed. The answer listed what was kept at the end, and not what was read.

**Fix.** A verify has [a share of the slots](../checks-share-the-store.md), and retention leaves a durable checkpoint that it has begun. The answer vouches only for what was read whole, and names the rest as not checked. A checkpoint that becomes durable during the verify is read again, now with its files in the store.

The first fix had a flaw. A reader tells of damage at once and then tries again, and since it no longer held drains back, the file was written again before its second try. The verify then said "intact" and not "mended". It now notes a file that is marked bad while it is being read.

**Test.** The script, and `TestAVerifyEndsBesideDrainsAndVouchesOnlyForWhatItHasRead`.

**Cost.** A drain takes up to twice as long beside a verify. The store may hold one or two checkpoints more until that has read them.

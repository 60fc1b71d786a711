# A checkpoint that was rightly deleted is listed as lost for a moment

The fault suite found it, with `kedge chaos run --seed 7 hand-over-reshard`, in 4 of 15 runs. It is open, and has no script, since it depends on the order in which nodes report.

**How it shows.** The job changes allocation three times within one drain, and the last allocation has nodes of earlier ones, with their disks. Its first list has a checkpoint as lost that `--keep` had let go. The next list does not. In the one record that was read, every kept checkpoint was whole, and every restore was exact.

**Cause.** By the code, the returning nodes bring that checkpoint's record and only some of its bundles. `Catalog.Relic` hides such a record only if it is older than the newest durable checkpoint, and this one was newer.

**Why it is open.** It was found in the last check before release 0.7.0. To widen `Relic` would also change which checkpoints a hand-over waits for, and that could not be tested in time. No fix was tried.

# Two empty first sets on a full disk vouched for each other

Script: `test/privileged/watch/watch-two-empty-first-sets.sh`. A model that tested Kedge saw it once, and another repeated it.

**How it showed.** A program ignored its failed writes. Its second empty set became durable, and the job ended with 0.

**Cause.** [A full disk](watch-only-set-is-short.md) counted only against a job's only set.

**Fix.** A set that was found on a full disk, with a file of whole sectors, no longer shows a later one to be whole. It still shows a smaller one to be short.

**Test.** The script, whose case failed before the fix.

**Cost.** If the disk is full as a whole first set is inspected, the job's first save comes one set later. A job that has no such set ends with 70, and needs `--check`.

**Elsewhere.** A fixed name's first version was refused already. Once the job has a checkpoint or a starting set, the sizes decide.

**Since then,** a job with no starting set must [give a `--check`](../declaring-a-watched-start.md), and Kedge no longer looks for limits or full disks. The script gives the size.

# Two sets that were cut at one length passed for whole

Script: `test/privileged/watch/watch-two-short-first-sets.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Two sets that are cut at one length make a durable stump. The program resumes from it to a wrong result, and the job ends with 70 only at its next whole set.

**Cause,** by the finder's reading. watched/whole.go:107.

**Fix.** A file that ends exactly at the limit on the size of files of one of the program's processes is a stump. That is a fact, but it covers only this cause. [A full disk](watch-two-empty-first-sets.md) is noticed too. Two first sets that something else cuts alike are [still believed](watch-only-set-is-short.md).

**Since then,** a job with no starting set must [give a `--check`](../declaring-a-watched-start.md), and Kedge no longer looks for limits or full disks. The script gives the size.

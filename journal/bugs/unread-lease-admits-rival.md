# A lease that gives EIO lets a second allocation take the store from a live job

Script: `test/privileged/copies/unread-lease-admits-rival.sh`. A model suspected it after [the same bug in a bucket](throttled-lease-admits-rival.md), and another showed it on the real programs. 0.5.0 has it too.

**How it showed.** The node that had claimed the epoch was dead, and the job ran on. An agent of another allocation, whose reads of the lease failed, claimed the store. That ends the job, and forgets what it has not drained.

**Cause.** `ReadLease` took an I/O error for a damaged file, and gave a lease that names only the claimant and never moves. But on a shared file system the error may be the reader's own.

**Fix.** For another allocation the error is now an error, and it waits. So it is for a command that would change the store without agents. The epoch's own agents go on as before, since their claims lose nothing.

**Cost.** If the lease of a job that has ended really lies on a bad sector, the next allocation needs `kedge recover`. The message says so.

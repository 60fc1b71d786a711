# A run on one machine did not shut out the ranks of a lost node

Script: `lone-run-makes-no-claim.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A job lost a node and stopped, and was resumed on a single machine. The old rank thawed and appended, and the job ended with 0.

**Cause.** One number said both that a launch's ranks need a lease, and that it has to make claims. A launch on one machine had none.

**Fix.** [The number of the launch that left ranks behind](progress-forgets-claim.md) now asks for the claim. A launch on one machine still has no lease.

**Test.** The script.

**Cost.** Such a run waits 5 s once.

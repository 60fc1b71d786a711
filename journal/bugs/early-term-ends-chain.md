# A stray SIGTERM during the start ended a chain unseen

Script: `test/privileged/slurm/early-term-ends-chain.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** The signal came while the agents started. No job was queued, and no event was sent.

**Cause.** Slurm was asked about the signal only in the last drain, which such a run does not make.

**Fix.** [It is now asked at every end](barren-term-requeued-for-ever.md). Such an allocation has saved nothing, so it is not requeued, and the user is told.

# A halt is lost on a store that takes no writes

Script: `test/privileged/slurm/halt-lost-on-read-only-store.sh`, which is expected to fail. A model found it.

**How it shows.** A chain is halted while its store takes no writes. `kedge halt` succeeds, but no successor is cancelled, and one runs the job on when the store is mended. Only the job's log has a warning.

**Cause.** The chain cancels its successors only after it has written its end to the store.

**Fix.** None has been tried yet. This one is proposed. Cancel the jobs that are known, whether or not the store takes the word.

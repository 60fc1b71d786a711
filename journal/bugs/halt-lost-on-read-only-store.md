# A halt is lost on a store that takes no writes

Script: `test/privileged/slurm/halt-lost-on-read-only-store.sh`. A model found it.

**How it showed.** A chain is halted while its store takes no writes. `kedge halt` succeeds, but no successor is cancelled, and one runs the job on when the store is mended. Only the job's log has a warning.

**Cause.** The chain cancels its successors only after it has written its end to the store.

**Fix.** The jobs to cancel are taken from the state that was read, whether or not the write of the next succeeds. If the store cannot be read either, they are those that the run last knew of.

# A false `--output-flushed` lost rows

Scripts: `false-promise-to-flush.sh` and `buffer-out-of-reach.sh`. A model found it in a review. The flag was never released for library programs.

**How it showed.** A C model that never flushed was killed at step 12, and resumed from step 10. Its files lacked steps 1 to 10, and the job exited with 0.

**Cause.** Kedge took the user's word that no row was in a buffer.

**Fix.** [Kedge flushes what it can, and refuses the rest](../outputs-by-rule.md#no-promise-to-flush). The flag now goes only with `--watch`.

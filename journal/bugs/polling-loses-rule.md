# A job that asked whether it was durable kept pins out of the store

**Found by** a model that tested the core under load and faults (`polling-loses-rule` and `polling-starves-pins`).

**How it showed.** The job called `kedge_wait` with no timeout to speak of after each save. Pins were never drained, and
checkpoints that the rule names were deleted while they waited.

**Cause.** What a rank waited for always went first, and there was always something.

**Fix.** After a drain that ranks waited for, a pin or an owed checkpoint gets its turn. A single wait at the end of a job still
goes first, and so does an operator's, or that of a run that is stopping.

**Tests.** Both scripts.

**Cost.** A job that waits after every checkpoint can wait for one more drain.

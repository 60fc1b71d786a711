# Rows that `srun` writes from another node can be lost

Script: `relay-on-another-node.sh`. A model found it while checking which forms of `--output` are refused.

**How it shows.** A row is still in a pipe when its step is saved, and the job dies. The resumed job ends with status 0, and without that row.

**Cause.** A rank [refuses a file that another process writes](../outputs-last-gaps.md#rows-that-pass-through-another-process), but sees only its user's processes on its own node.

**Why it stayed open.** To the rank, this looks like a model that opens its file for each row. `kedge run` could watch its own node during the launch, but would have to tell ranks from other writers, and be heard before the first save.

**Closed.** [The rank itself must have the file open](../outputs-by-rule.md#no-promise-to-flush), so no other process has to be seen.

# given-output-has-no-spare

Script: `test/privileged/outputs/given-output-has-no-spare.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** One start of the model by hand between two allocations, which ends at once, destroys all saved rows of `--output`. The checkpoint is then refused. The manual says that each output is stored twice.

**Cause,** by the finder's reading. takeover.c:291 makes no spare for such an output.

**Fix.** None has been tried yet, and the script is expected to fail.

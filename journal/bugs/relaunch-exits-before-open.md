# A relaunch that never opened Kedge finished the job

Script: `test/privileged/launch/relaunch-exits-before-open.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a node's death at step 3 of 9, the model leaves with 0 before `kedge_open`, as Fortran's `stop` does. Kedge says "the job finished", with status 0. `--take-over` with such a command ended a running job in the same way (seen once).

**Cause,** by the finder's reading. supervisor/outcome.go:161.

**Fix.** A launch with no run gives 70 if the job's last run was cut short or stopped. See [A verdict from evidence](../a-verdict-from-evidence.md).

**Cost.** A command that never opens Kedge, run only to drain a stopped job, now drains it and gives 70.

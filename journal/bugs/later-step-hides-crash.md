# A script's later step hid its model's crash

Script: `test/privileged/launch/later-step-hides-crash.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A Slurm script with no `set -e` runs its model, which crashes at step 3 of 9, and then a plotter that restores. There is no relaunch, and the status is 0. Without the plotter it is 70.

**Cause,** by the finder's reading. `doubtFinish` in supervisor/outcome.go sees only the leader's last run.

**Fix.** The nodes keep word of each failed run of the launch, and the status is 70. See [A verdict from evidence](../a-verdict-from-evidence.md).

**Cost.** A script that retries a crashed model by itself gets 70 too.

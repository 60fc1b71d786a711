# later-step-hides-crash

Script: `test/privileged/launch/later-step-hides-crash.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A Slurm script with no `set -e` runs its model, which crashes at step 3 of 9, and then a plotter that restores. There is no relaunch, and the status is 0. Without the plotter it is 70.

**Cause,** by the finder's reading. `doubtFinish` in supervisor/outcome.go sees only the leader's last run.

**Fix.** None has been tried yet, and the script is expected to fail.

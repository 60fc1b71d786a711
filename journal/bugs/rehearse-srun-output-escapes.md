# rehearse-srun-output-escapes

Script: `test/privileged/rehearse/rehearse-srun-output-escapes.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `srun --output=../logs/rank.%t`, a rehearsal overwrites the real run's logs (0 of 3,000 lines are left), and says EXACT.

**Cause,** by the finder's reading. slurm/rehearsal.go:14 guards only the task's command. Slurm's daemon opens those files.

**Fix.** None has been tried yet, and the script is expected to fail.

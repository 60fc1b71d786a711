# A rehearsal let Slurm overwrite the real job's logs

Script: `test/privileged/rehearse/rehearse-srun-output-escapes.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `srun --output=../logs/rank.%t`, a rehearsal overwrites the real run's logs (0 of 3,000 lines are left), and says EXACT.

**Cause,** by the finder's reading. slurm/rehearsal.go:14 guards only the task's command. Slurm's daemon opens those files.

**Fix.** The stand-in for srun refuses a log that lies outside the rehearsal's directory, or that a link leads out of it, whether an option or a variable names it. It also refuses abbreviations of those options.

**Cost.** A job with such logs needs other names for its rehearsal.

**Elsewhere.** Slurm's daemon also acts on `--task-prolog`, `--task-epilog`, `--bcast` and `--container` before a task is confined, so those are refused too. Only the exact names of Kedge's own steps now go unguarded, and not all that begin with `kedge-`.

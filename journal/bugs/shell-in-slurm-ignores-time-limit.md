# With `--shell`, Slurm's time limit was not read

Script: `test/privileged/launch/shell-in-slurm-ignores-time-limit.sh`.

A model found it. The class is LOSS, and the trigger is plain use: a batch script has `kedge run --hosts ... --shell ...` with any command but `srun`.

The deadline defaults to the end of the Slurm job, and the last checkpoint is durable by then (`kedge run --help`).

The job gets no advice to stop and no warning, and ends as TIMEOUT. Step 266 was saved, and the store had only step 246. Other nodes, or diskless ones, go back to that.

`inSlurm` in internal/launch/inslurm.go is false with a shell, and only `slurm.Open` follows the time limit. The limit should be followed whenever `slurm.Inside()`, as it is under PBS with `--hosts`.

**Fix.** The limit is followed in any Slurm job, whoever starts the ranks.

**Cost.** One `squeue` a minute.

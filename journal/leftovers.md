# Ending all that a launch has started

The rule is that no launch starts while an earlier one on the same store can still write.

| Where the process is | What ends it |
|---|---|
| On the machine of `kedge run` | Its process group is killed. If the launch did not succeed, so is every process that inherited `KEDGE_LAUNCHED` or [the launch's limit](bugs/leftover-escapes-sweep.md), with its descendants. `kedge sweeper` does both if `kedge run` is killed. |
| Behind `--shell` | `kedge tether` is its subreaper, and kills all its descendants when the rank fails or the connection ends. |
| In a Slurm step | srun, or `scancel` if srun was killed. |
| On a watched job's node, after all of those have failed | The next watcher kills the processes that carry another launch's `KEDGE_WATCHED` and the same store, but not those of a `kedge run` that finished. |
| On a frozen node | Nothing can. The next launch [gives the outputs new inodes](bugs/thawed-rank-appends.md). |

All of them use `internal/launch/leftovers`, which signals through a pidfd after it has checked the process's start time.

## Options

- **A subreaper as the parent of every local process** is exact, where a mark misses a process that both clears its environment and
  leaves its group. It would double the processes of a local job, hide signals from exit statuses, and need a second way to kill
  when the subreaper is itself stopped. It also dies with `kedge run` when somebody kills every process called kedge. So only remote
  ranks have one, as they need a parent anyway to carry their input.
- **Waiting for leftovers** in place of killing them would hold the job up for as long as the old model cares to run.
- **Killing by the mark alone** would reach a job that the script has submitted, since sbatch copies the environment. Processes of
  another Slurm job are therefore left alone.

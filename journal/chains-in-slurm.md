# A chain of Slurm jobs

A requeued job cannot overlap itself, so a [hand-over](changing-allocation.md) needs a second job. `kedge run --chain` submits it.

## When

The first design submitted it at the start, with `--dependency=after:JOB+MINUTES`. It was dropped before it was built:

- The minutes depend on the drain's time, on pins and on the time limit, which are not known yet, or change.
- By sbatch's manual, `after` is also met once the job is cancelled. A launcher that was killed in its first hour would leave a job that starts ten hours later.

So the successor is submitted when it should become eligible: `--chain-ahead` before the job would have to stop for a drain. That is a tenth of the allocation by default. An idle machine starts it at once, which only makes the allocations a tenth shorter, and raises the loss from 0.17 to 0.20%. It still gets `--dependency=after:JOB`, which replaces a `singleton` in the script.

A successor that has not asked for the job by the stop is cancelled, and the job drains and is requeued as before. To keep it would keep its place in the queue. But then a successor could not tell a predecessor that wants it from one that was cancelled, and the rule below would be gone.

## Only one chain

A successor whose predecessor is no longer running exits as it starts. So one that nobody could cancel costs a few seconds, and never runs the model. If the predecessor ends while the successor waits, that goes on only if Slurm says that it died, and its launcher left no last word. A job that takes itself back cancels its successor.

## The same options

Slurm cannot copy a job. Its `SubmitLine` is joined with spaces, and needs accounting before 25.11. So the successor is the script as Slurm stored it, with the options that `squeue` and the job's variables show. They are read once, and go down the chain in a comment at the script's end. A variable would also have reached any job that the script submits. Options that Slurm does not show there, such as `--signal` and `--mail-type`, must be `#SBATCH` lines.

The script's arguments are the weak point. After `exec`, no process has them. Slurm 22.05 shows them joined with spaces, and its current source sends only the script's path. Kedge passes on what is shown, refuses at once an argument with a space that it can see in its own command, and has the successor check that its store and command are the same. A mismatch costs a drain.

The other choice was a successor that runs only `kedge run`, with its exact arguments. It would have skipped the script's set-up of the new nodes, and whatever follows the job's end.

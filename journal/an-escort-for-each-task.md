# An escort for each task

## Problem

A program that leaves for a signal makes the same calls as one that has finished, and exits with 0 too. `scancel --signal JOB.STEP` reaches only that step's processes.
[The library's witness](bugs/signal-to-step-called-finished.md) missed three cases, each shown by a model's script: a signal before `kedge_open`, a site with `proctrack/pgid`, and a watched program.

## Options

Only the last was built. The others were judged by reading the source of Slurm 22.05.8 and 25.05.3.

| Option | Why not |
|---|---|
| Ask Slurm. | `_step_signal` records only who sent SIGKILL. |
| Launch once more, and see whether the job goes on. | A finished job would write its last output twice. |
| Start the witness as the library is loaded. | A watched program has none, and Python may load it late. |
| A task prolog leaves a witness, and an epilog reads it. | `proctrack/linuxproc` signals only descendants of Slurm's daemon. The witness would be the program's child, and a program that waits for all its children would hang. |
| A wrapper leaves a witness beside the task. | Slurm kills what is left once the tasks have ended, so its report would race that. |
| A wrapper stays as the task's parent. | Chosen. The task cannot end before the report. |

## The rule

Each srun that Kedge places starts its tasks through `kedge escort`. On each node that stays as the parent of the first task, with all signals blocked. In the others it becomes the program.
It counts a signal only if its own parent, Slurm's daemon, has sent it, so a program may signal its own group. If the program then exits with 0, the escort has the node's agent count a signal.
If it cannot, the task fails. Before status 0, the supervisor waits until every node has been heard since the exit.

It is C, and runs before the Go runtime, which would change the program's signals and limits, and cannot tell who has sent a signal.
It finds the program as Slurm does, and ends as the program did. The step keeps the program's name. `test/privileged/launch/escort-changes-nothing.sh` compares twelve sruns with and without it.

## What it cannot do

It cannot stand in a step that mpirun or a script's plain srun starts, or one with `--multi-prog`, `--bcast`, `--pty`, a container, or an option that Kedge does not know.
There the library's witness still serves. Nothing outside a program can see a signal that is sent to its process alone, any more than a file that tells it to stop.

## Cost

By reasoning: one more `exec` for each task, one idle process on each node, 0.2 s at the end of each step, and up to a heartbeat at the end of the job.
An srun whose log has `%x` in its name gets a step named `kedge`, since `--job-name` would rename the log.

# An escort for each task

## Problem

A program that leaves for a signal makes the same calls as one that has finished, and exits with 0 too. `scancel --signal JOB.STEP` reaches only that step's processes.
[The library's witness](bugs/signal-to-step-called-finished.md) missed three cases, each shown by a model's script: a signal before `kedge_open`, a site with `proctrack/pgid`, and a watched program.

## Options

Only the last two were built. The others were judged by reading the source of Slurm 22.05.8 and 25.05.3.

| Option | Why not |
|---|---|
| Ask Slurm. | `_step_signal` records only who sent SIGKILL. |
| Launch once more, and see whether the job goes on. | A finished job would write its last output twice. |
| Start the witness as the library is loaded. | A watched program has none, and Python may load it late. |
| A task prolog leaves a witness, and an epilog reads it. | `proctrack/linuxproc` signals only descendants of Slurm's daemon. The witness would be the program's child, and a program that waits for all its children would hang. |
| A wrapper stays as the task's parent. | The task cannot end before the report, but [the program then misses its signals](bugs/escort-swallows-signals.md). It was taken back. |
| A wrapper leaves a witness beside the task, and becomes the program. | Chosen. |

## The rule

Each srun that Kedge places starts its tasks through `kedge escort`, which becomes the program. On each node the first one leaves a sibling, with all signals blocked.
That counts a signal only if its parent, Slurm's daemon, has sent it, so a program may signal its own group. It then has the node's agent count one.
Before status 0, the supervisor waits until every node has been heard since the exit.

It is C, and runs before the Go runtime, which would change the program's signals and limits, and cannot tell who has sent a signal.
It finds the program as Slurm does, and the step keeps the program's name.

## What it cannot do

- It cannot stand in a step that mpirun or a script's plain srun starts, or one with `--multi-prog`, `--bcast`, `--pty`, [a prolog](bugs/escort-renames-job-for-prologs.md), [some exports](bugs/escort-ignores-test-exec.md), a container, or an option that Kedge does not know. It needs agents whose sockets have the same path.
- It leaves SIGTERM out. Slurm ends every failed launch with that, and the agent's count does not say which launch is meant.
- Slurm kills it once the tasks have ended, so its report races the program's exit. It needs five system calls.

The library's witness still serves in those cases. Nothing outside a program can see a signal that is sent to its process alone, any more than a file that tells it to stop.

## Cost

By reasoning: one more `exec` for each task, one idle process on each node, and up to a heartbeat at the end of the job.
An srun whose log has `%x` in its name gets a step named `kedge`, since `--job-name` would rename the log.

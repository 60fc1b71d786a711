# What a guard decides

Guards are processes on other nodes of a Slurm job, which act if `kedge run` is lost. They had a rule of their own: requeue if Slurm has given the first node up. So they [requeued a halted job](bugs/guards-requeue-halted-job.md), and did nothing for [a killed launcher](bugs/killed-run-is-not-requeued.md), [a death near the time limit](bugs/first-node-dies-near-limit.md) or [a site that hides its nodes](bugs/hidden-first-node-ends-job.md).

A guard now gathers facts, and asks [the function that ends every run](one-ending.md). It acts only on two witnesses: the beats have stopped, and Slurm has taken the first node out of the job or is ending the job.

| What Slurm says | The facts |
|---|---|
| The job runs, without its first node. | It has run out of nodes, and counts as one with `--requeue`, since Slurm would requeue it but for `--no-kill`. |
| Its time is up, or it is preempted. | It has run out of nodes. |
| Its script was killed, or has failed while the store's notice says that the job runs. | An outage. So an allocation that made nothing durable is followed by a growing pause, and the campaign ends after the last. |
| Its script has failed otherwise. | `kedge run` has ended by itself, and only its last beat was lost. The guard leaves. |
| It is cancelled, or its script has exited with 0. | The guard leaves. Slurm shows the two alike until the job has gone. |

| Option | Verdict |
|---|---|
| Requeue whenever the last beat is missing | Not built. A give-up whose last beat is lost would be requeued for ever. |
| Give `kedge run` a small parent that keeps the allocation for a whole drain | Not built. Every signal and exit status would pass through it, and whatever kills one process of the script's can kill that. |
| Have a guard post the job's notice | Not built. The next run takes a notice that still says "running" as the sign of an unclean end. Guards take turns a second apart instead, and the first leaves an aside, so that the user hears once. |

## What was checked in Slurm

By the source of 22.05.8 and 26.11.2, in `job_mgr.c`. Only 22.05 was run.

- With `--no-kill`, both keep a job whose batch host is set down, and kill the steps on that node. Both requeue it by themselves if that node registers again without the script.
- A script that ends by a signal gives the reason `JobLaunchFailure` in 22.05, and `RaisedSignal` in 26.11. Both show the signal in `ExitCode`. A kill by a cgroup gives `OutOfMemory`, which Kedge had taken for a cancel.
- 22.05 lets its owner requeue a job that is completing for any reason, even a cancel. So each try asks first.
- A trace showed that beats go on after the SIGTERM of a cancel, and that a guard's input ends at once when `kedge run` is killed.

## What is left

A job whose first node dies before its guards have started stays idle until its time limit, or until that node returns. No process of Kedge's is in it then.

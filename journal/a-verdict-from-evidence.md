# A verdict from evidence

## Problem

[Status 0 already needed word of the last checkpoint](judging-the-end-of-a-job.md). Models still got it at step 3 of 9 in three ways: after a failed restore, after a crash
that a later step of the script hid, and from a relaunch that never opened Kedge. The leader shows only its last run, and no run at all looked like no fault.

## The rule

Each agent numbers the runs that it has had, and keeps the last few that failed, in `Endings`. The supervisor compares the number with the one at the launch, so it needs no run's name,
which in a Slurm script it does not choose. The leader's events were the other source. They end with their epoch, and a short run can come and go between two looks.

A failed restore is forgiven if the rank goes on to restore or to take a checkpoint, or if its program opens again, as SCR's and VeloC's do to try an older one.
A rank that leaves without `kedge_close` is not. A script that hides such a crash and then saves more may have done one round too few, and Kedge cannot tell.

A launch that neither restores nor saves finishes a job only if the last run came to its own end. That lets a script skip a model that is done. The notice carries this from one `kedge run` to the next.

A last save that is still open when the drain must start is judged again after the drain. So is the requeue, which a halt during the drain calls off.

## Withholding each status

Every scenario that the supervisor's tests play to an end is now played again, once for each status that mattered, with that status missed and then given.
The exit status, the number of launches and the requeue must not change. On 0.5.0's supervisor, 15 tests failed. Besides [a known bug](bugs/stop-unheard-by-files-script.md), they had these causes:

| The missed status came | What followed |
|---|---|
| With a failed exit | The job was relaunched at once, even for a `--no-retry` status, and the crash was not counted. An heir that could not begin did not give the job back. |
| As the wait for the job's end ran out | 70 in place of 75, or a requeue of an allocation that had saved nothing. |
| As the wait for nodes ran out | A requeue that was not due. |
| With the leader's refusal of a hand-over | The refusal was forgotten, and nobody ran the job. |

Each now waits until the leader has been silent for 5 s, and an exit status that is final waits for `--node-wait`. The refusal is kept until a status comes.

A count then showed that only 36 of 102 tests were played again: most leave their job running, and one was passed over in silence. Now every scenario with a job is, and its phase, nodes and count of crashes must not change either.
That found one more fault, in two tests. One missed status set the clock of a hang back to zero, so a job whose leader changes more often than `--hang-after` would never be called hung. A silence of under 5 s now only stops that clock.
The lobby's tests, and the few that hand a supervisor single observations, are not played again.

## What is not in the store log

That a job has finished, or has left a checkpoint on its disks, is still in the notice. The store log is the leader's, and an entry for `kedge run` would have needed a new command and format.
The faults were in how the notice was used, so those were mended: a start waits until it can be read, the last one is tried again, and a job is left on the disks only once the store has word of that.

A log entry for the finish was weighed again. The next launch would have to take it back before any run begins, and so wait for the store, or else the log and the notice would both answer one question.
So the notice got the two things that the log would have given it: [it is written before status 0](bugs/finish-not-recorded.md), and an ousted `kedge run` may not replace it. That check comes just before the write, and is not atomic with it.

A third look found one wrong answer, from [a damaged notice](bugs/damaged-notice-hides-unfinished-job.md), and mended it. No entry was built: whether a launch with no run may finish the job also needs
the notice's word of how the last run ended, which changes with every run. An entry for the finish alone would replace none of that.

A halt [is in the store log](bugs/halt-dies-with-leader.md).

## Why a script's text is still read

Two scripts are cut short after a run has closed. In the next launch one skips its model, which is done, and the other's model cannot start. Both exit with 0, and no process opens Kedge.
`done-model-skipped-gets-70.sh` needs 0 for the first, and `stopped-script-called-finished.sh` needs 70 for the second. These were weighed, by reading:

| Option | Why not |
|---|---|
| Always 70, unless a flag says otherwise. | The first script works in 0.5.0, and would fail after any fault in its post-processing. |
| Always believe the status. | The second would be called finished at step 10 of 30. |
| Watch for a child that fails. | The first has one too, if it tests its mark with `grep`. |
| Ask the shell for its options. | Only bash can be made to tell, and `-e` says nothing of `\|\| true` either. |

So the text stays. It can only turn a 0 into a 70 that names the way on. Where it misreads a script as strict, the status is the script's own, as in 0.5.0.

## Cost

By reasoning: a few bytes in each node's report, and up to 5 s at the end of a job whose leader is silent. A script whose model was stopped just as it finished must restore once more to get 0.

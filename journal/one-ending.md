# One function decides how a run ends

## The problem

Independent trials of 0.7.0 found about forty cases in which a campaign ended unseen, went round the queue for ever, or outlived a halt. Most needed only two ordinary events. A review counted the places: a result had six flags, its `Requeue` was set in about twenty places, and four functions each judged the ending again, for the requeue, the chain, the notice and the event. The first fixes patched those places one by one, and set them against each other in new ways.

## The rule

At the end of every `kedge run`, exactly one of these is true: the job has finished; a person has stopped it; it goes on elsewhere, or in a job that is queued; or the user has been told that it will not go on. A job with neither `--requeue` nor `--chain` that comes to its deadline counts as stopped by the person who set it, and its exit status says so.

The supervisor says only what has happened: an outcome, a cause for a stop, and where the job is. `ending.Decide` takes those with the signals, Slurm's word, the halt and the progress, and gives the requeue, its pause, the chain's turn, the notice and the event. Refusals, bad flags and panics of the launcher's main goroutine leave the same way. Its test visits every combination of facts, and checks the rule and those that follow from it.

Some facts are learnt only by acting: Slurm may refuse the requeue, or turn out to have cancelled the job. The caller then adds the fact, and asks again. The notice is written while the agents still run, since an heir reads it when they end, so the test checks that it depends on no late fact.

Slurm kills the process at the time limit, whatever the drain has left. So the same function is also asked at Slurm's `SIGTERM`, with the drain counted as unfinished. A finished job whose last drain overran its allocation used to end there with no word.

## Allocations that get nowhere

| Option | Outcome |
|---|---|
| End the campaign at the first | That was 0.7.0. One start that hangs then needs a person. |
| Count them in the store, and end at two | Chosen for allocations that had what they needed. |
| The same for a lack of nodes or of the store | The store cannot count its own outage, and two tries within minutes prove little. |
| Count in a file beside the job's log | That is usually on the file system which is down. |
| Count in the Slurm job's comment | Sites and users' scripts keep their own data there, and successors copy it. |
| Let the pause be the count | Chosen. A requeue resets the time of submission, so the next allocation reads the last pause as `EligibleTime` less `SubmitTime`, and takes the next longer one. |

Slurm resets that time only when the last allocation has gone, so the pause looks shorter by the epilog, and is matched within 150 s. A pause that matches none, as after `StartTime=now`, begins the series again. With Slurm 22.05, a job that sat out a real pause of 5 minutes then took the one of 15. The cost of a store that never returns is seven allocations of `--node-wait` each, over 21 hours. `stalled` is sent with the third pause.

A member of an ensemble gets no pause, since it would hold the other members back. The store's count still ends it at the eighth allocation. A member that could not even join is never requeued, since that would cut the others short, and it tells the user.

## What a run learns

All that a launcher learns from one start of its agents is in a `try`, which is made anew each time, with a new poller after the lobby. The configuration does not change once a try has begun: the site fills in its own copy, and whether to take over is an argument.

The review proposed that a halt be only the count in the store's log. That would lose a halt that is given while the store is down, or before the first status. So one type follows both the count and the leader's time of the last halt.

## The store and the supervising loop

The loop read the store to learn who has the job, what became of an heir, and whether the lease stands still. It also took its own lateness for a suspension, so a store that hung kept `--node-wait` from running out. Those three questions now run in the background, and say when they have no answer yet. Until the first has come, no agent is started again and no job is taken back. Sleep is measured by a timer of its own, which stays quiet while the loop rests, so the ranks beside it are woken no more often.

The loop still waits for the leader, for 3 s at most, for Slurm after a signal or a suspension, and for the writes that must come before a launch. Each of those decides what comes next.

# Several successors, and whose turn it is

[The first chain](chains-in-slurm.md) cancelled a successor that was late, so that one which started could be sure that it was wanted. At a site where a job waits 33 hours, that throws away the one thing that the successor had: its age.

## One small log

`chain/` in the store has numbered states, each made by an exclusive create. A state names the holder, its phase, its heir, and the jobs that wait. What a job does at its start is one pure function of that state and of Slurm's word on the holder.

| Other place for the turn | Why not |
|---|---|
| The store log's lease | It lapses after 8 s of silence, so a job that starts could displace a holder that has stalled. The turn passes only on the holder's word, or on Slurm's that it has ended. |
| `--dependency=singleton` | It rules out a hand-over, and knows nothing of a halt. |
| The notice | It is overwritten, so two jobs that start together would both win. |

## Is the chain over?

The holder records a cancel at the signal, before its drain, since Slurm kills it 30 s later. With no record, the successor asks the controller, and then accounting. If neither knows, it leaves and tells the user. To resume was the other choice, but `scancel` must end a chain, and a job whose node has died is requeued by Slurm or its guards anyway.

A job must also tell whether it was queued for the chain that has ended, or was submitted to begin another. The time of submission alone fails, since a requeue resets it: a job that goes back to the queue just as the chain ends would look new. So a job is listed in the state before it requeues itself. Only one that never ran is judged by the clock, and by having the same command.

## What the first runs showed

- Successors excluded their predecessor's nodes. Where the machine has room for only one job, sbatch refused them, and elsewhere a late one could not have those nodes. Exclusive jobs no longer exclude any. For the others, the holder lifts the exclusion as it stops.
- A job that shares nodes started beside the holder every 21 s, and went back each time. It now excludes the holder's nodes as it goes.
- With `--time-min`, squeue shows the granted time, so a chain would have shrunk to its shortest allocation. The script's own `--time` now stands.

A job that is too early stays out for half the holder's age. To sleep until the holder's stop would save more starts, but would strand the chain for hours if the holder were killed, and a job does not age while it sleeps.

## The wait for the lease

After an orderly stop, the next allocation's agents waited for the old lease to lapse. That protects a job which may still run. `kedge run` now marks the lease as ended, once its model has ended, its agents have gone, and no voter listens. At first the model had to leave no strays; [a lost node no longer counts](campaign.md#the-second-round). The claim that follows is the usual one, so it fences as before, and a leader that lives after all overwrites the mark.
A vacant claim in the store log was the other way. It costs an epoch, and changes whose turn it is after a hand-over.

From "starting agents" to the launch, on other nodes, three times each: 8.34, 8.33 and 8.31 s with 0.6.0, and 0.26, 0.33 and 0.35 s now.

## Not tried

A real site's priorities, accounting, and a Slurm after 22.05. The job's phases are not in the leader's simulation, which has no scheduler.

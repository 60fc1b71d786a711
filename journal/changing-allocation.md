# The launcher's side of a change of allocation

At Halyard, a job stood still for over 2,000 s in every 43,200: a whole drain, a start-up and a whole read. `kedge plan` put that at 4.9 of the 7.9% lost. This is what `kedge run` does about it. [chains-in-slurm.md](chains-in-slurm.md) has the scheduler's part, and the measurements.

## Who may run the model

The two allocations share a directory, so the rule is that the old launcher sends `HAND_OVER` only after its model has exited, no rank is connected, and Slurm has been told of any step whose srun was killed. From then on it relaunches only on the leader's refusal, or when it sees the job come back in a later epoch. No answer is no refusal.

The first idea was a note in the store, written by one launcher and read by the other. It would have needed a second atomic step to take the offer back, which the store log already is.

The new launcher waits in a `Lobby`, a pure type of its own. Inside the supervisor, every rule would have had to ask whose status it was looking at. For the same reason, a supervisor whose job is away returns before any other rule runs.

| The old allocation | The new launcher |
|---|---|
| hands over | launches at once |
| has a frozen launcher, or is silent | never launches, and stops with 75 after `--node-wait` |
| is silent, and Slurm says that it has ended | starts again as a plain start |
| has lost its agents, in Slurm | waits for Slurm's word, for that launcher's last notice, or for it to start its agents again |
| has lost its agents, elsewhere | waits for that notice, or for 10 s |
| has finished, or is halted | stops |

The 10 s are no proof. Agents and ranks hang on the same tether, so a killed launcher's ranks end within a second, and a live one sees within 8 s that it was replaced. What remains is a frozen launcher whose agents were all killed too. Likewise, a job that comes back from a silent heir waits for Slurm to end that heir, and with no Slurm it is relaunched at once. In both cases the other model counts as stray ranks, as after the loss of a node: it can commit nothing, and cannot reach an output. To wait for ever would have made every failed hand-over the end of the job.

An heir that has lost its store or its leader for `--restore-wait`, while the old nodes still wait, ends its own model. They take the job back 8 s after that.

## Smaller choices

| Choice | Why |
|---|---|
| The old nodes stay until the new run has restored, and not just until the copies have moved. | A model that cannot start there then costs one relaunch. The overlap is 0.2% of the node-hours with a start-up of 60 s, and 0.8% with 300 s. A signal or the deadline releases them sooner. |
| After a failed hand-over, the job must save before it stops for another. | A successor that stays ready would otherwise keep it from ever computing. |
| The nodes count the saves that show a model to ignore the advice to stop. | The launcher counted from its own decision, so a late `HALT` or a queue of saves ended a model that was about to obey. Only a node knows which calls followed the advice. |
| The launcher marks its own `HALT`. | The run's stop flag could not tell it from a user's `kedge halt`, which was lost if it came during the stop. |
| A job that was handed over exits with 75. | Status 0 promises a durable last checkpoint, and starts a script's post-processing. |
| Every new allocation reads ahead, with one `STAGE`. | It is the same command whether the bytes are on other nodes, on the disks or in the store. |
| `kedge local shell` stands in for ssh. | A local cluster's agents outlive `kedge run`, so they have nobody to hand over. This was 25 lines. |

A watched job's files are restored before its program starts, so its old nodes go before that program has shown that it runs. Its overlap includes the wait for the next set.

## The same nodes

A stop leaves the newest checkpoint on the disks. "Saved" needs only one synced copy, and the other ends with its agent, so one replaced node could have lost it. The launcher therefore waits for `bundles_unsynced` to reach 0. If nothing moves, or a pin is lost, it takes the usual drain, which already knows how to fail.

The first plan stopped the job early for every undrained pin, as without the flag. But the leader does not leave the drain in hand for a pin, so stopping makes one pin durable no sooner. It helps only from the second, which would take turns with new checkpoints. A pin that Slurm cuts short stays on the disks for the next allocation.

New nodes know nothing of a checkpoint that only the old ones had. So the last notice names it and its nodes, and the next launcher says what is missing.

## Tests

The tables are in `supervisor/handover_test.go` and `lobby_test.go`. Real agents run in `test/launch/handover_test.go` and in the scripts of [bugs/hand-over-by-kedge-run.md](bugs/hand-over-by-kedge-run.md).

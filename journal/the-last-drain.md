# The last drain and the deadline

Five open bugs had one cause: the time of the last drain is an estimate, and nothing said what happens when it is wrong.

## When the wait ends

With a full store, `kedge run` tried its last drain for ever. 0.4.0 counted failed tries for a first save only, since [failed tries prove nothing](bugs/full-store-outlasts-deadline.md) about the next.
The user has already said how long to try, with `--deadline`.

| Rule | Verdict |
|---|---|
| Exit at the deadline, whatever the drain does | Not built. Before any drain is measured, the stop allows a tenth of the time. A drain that needed a second more would be cut, and on other nodes the whole allocation's work would be gone. |
| After the deadline, exit once the store reports an error or no byte has moved for 5 s | Chosen. A drain that gets on ends by itself, and anything else is a wait. The supervisor already had half of this rule for an open save. |

This deletes `setbacks`, and the status is 75 even if the job had finished, since the same command completes it. Three cases go on waiting:

- The agents are `kedge run`'s own, some are diskless, and a saved checkpoint is not durable. To exit would destroy it.
- The deadline is only Slurm's time limit. Slurm ends the wait then, and every second before that may save the checkpoint.
- There is no deadline. A first save now waits for room as later ones always did, and the log names the store's error every 30 s.

A job is requeued after such an exit only if the store has gained a checkpoint in this allocation. Otherwise a full store would have it redo the same work for ever.

## Stalls

One stall of 40 s, with drains of 6 s and four pins waiting, stopped a job at 49 s of its 300. The stop now allows one drain with its stall, and the others without.
Only the leader can measure that, since `kedge run` asks every 5 s and may miss a whole drain. What is a stall?

| Definition | Verdict |
|---|---|
| All the time in which no byte moves | Rejected. A store that takes the bytes at once and syncs for 28 s would seem to need no time, and pins would miss the deadline. |
| The longest pause, less the longest pause of the drain before | Chosen. A pause that every drain has is no stall. For a leader's first drain, the pause after the last byte stands in for the drain before. |

Bytes that are written again after a failure are no progress, or a retry into a socket's buffer would split one stall in two. "The shorter of the last two drains" is gone.
Two errors remain. A second stall in one drain, or one in the first drain's last sync, counts as slowness, and stops the job early. A sync that has just become slow counts as a stall for one drain.

`kedge run` used to find what the store is owed by matching the words that `kedge list` prints. The listing now has a field for it.

## One domain

There a checkpoint is saved only by its drain, and the last one waited for all of the one before. That is up to two drains, where the stop allows one and a half.

The first design was to skip a periodic checkpoint if its drain and the last one's could not both end in time. It was not built. The leader would have to know the deadline,
and in the bug's own script the earlier call is required and no drain has been measured yet, so nothing would be skipped.

The same skip is made later instead, when no estimate is needed. Once the run is told to stop and its last checkpoint is whole on the nodes, an earlier save gives way if under half of it has drained, and so do the calls that queue behind it.
So the two take one and a half drains at most. A pin never gives way. The last checkpoint is one that is required, or after which the ranks have left. A job that ignores the advice gets three such turns, as with two domains.

The earlier call may have been required, but every rank has made a later call, so none waits for it, and nobody was told that it is saved.
The cost shows if the allocation ends within one drain of the last call: the earlier checkpoint might have got there, and now neither does. A skip in advance has the same cost.

## The requeue

`kedge run` asked for the requeue after the last drain, so a drain that lasted until `SIGKILL` cost a preempted job its place in the queue. To ask at the allocation's end would cut the drain short,
since Slurm looks at its limits only every 30 s, and a site may allow more. So it asks at the `SIGTERM` that comes after that end, and goes on draining.

In a trial with Slurm 22.05, `PreemptMode=CANCEL` and the default `KillWait`, the signal came 17 s after the end. Slurm took the requeue of the job that it was already ending, the drain was still moving 12 s later, and the job was requeued once.
This needs `exec kedge run`, as in the example, since a batch script's shell dies of that signal. So a first save, which nobody was told is saved, still gives way to the requeue at the allocation's end.

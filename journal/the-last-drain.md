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

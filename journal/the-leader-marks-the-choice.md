# Only the leader says what a restore would take

## The problem

`catalog.Choose` is the rule, but three other loops answered the same question. `restores.Plan` had its own. `health.candidates` rebuilt the rule from a status. `facts.Newest` ignored both the floor and reach, so with the newest durable checkpoint lost, the launcher named an older one that no restore would take.

## The design

The leader marks each checkpoint in its status as a *candidate* and as *whole*, and names its *choice*. `Plan` and that choice both go through `Choose`. The mark of a candidate uses the floor that the store log has, since the leader's own rises with a manifest, and a store that hangs just then would otherwise leave the status with no durable checkpoint.

The launcher's calls turned out to ask four questions, and not two.

| Question | Function | Who asks |
|---|---|---|
| How far has the job got? | `facts.Newest`, the newest candidate | Progress, requeueing, the last drain, notices. A checkpoint whose nodes are away still counts, or a drain would be taken for complete. |
| What would a restore take now? | `facts.Choice` | The words of a give-up, and whether these nodes have what `--same-nodes` left. |
| Where could a rollback go? | `facts.WayBack` | `--fall-back`, which exists to go below the floor. |
| Has the job saved anything? | `facts.LastSaved` | The number of ranks, and whether a program that exits without a checkpoint has finished. With the candidate there, a job whose floor is lost would pass for one that had never saved. |

Marks that say "no" would have spared the tests that make up a status. But a status that no leader has marked would then have offered every checkpoint.

The story `newest-durable-lost` shows the status, the plan, the launcher and the restore agreeing.

# A second reading of the checks that forks and drained rollbacks changed

A model that had not written those changes took each fix out again, to see whether its changed test still fails.

| Test | With the fix taken out |
|---|---|
| The four old-log scripts that now take the store's side | All fail. The rollback could have hidden their bugs, but `choose` first requires that the question offers step 20. |
| `undone-rollback-loses-owed` and `rollback-before-disk-is-sick` | Both fail, as they first did. |
| `added-nodes-alone-have-record` | It passed with wiped disks vouching, since the one node that kept its disk had heard of the added nodes. That node now stops first, and the script fails. Its shorter wait only leaves Kedge less time. |
| The planted `gaps-ignored` | The unit test fails. The simulation still sees it, but first at seed 988, where it used to within 300. |

`backup-takes-later-rollback` had become flaky. It killed the agents before they had the rollback's record, and then waited for a question that was not due. It now waits for that record.

The simulation's two new excuses are exact. One is for the source of the rollback in hand. The other needs the log to have made that checkpoint the floor, and one of its files to be spoiled.

## What was tried on real agents, and held

- `kedge recover --from` with six nodes, after a rollback, after a reset, on a node of an earlier allocation, and under running agents.
- A purge of the credentials and old log entries under a running job, and of a new store's only entry.
- A striped store with one empty stripe: the restore failed, and succeeded once the stripe was back.
- A rollback on a full store waited, as the manual says, and took effect once there was room.
- A fork whose nodes came 3 s after the run: the store's side won, even with `--nodes`, and the nodes' newest was pinned.
- Deadlines with `KEDGE_STORE_SETTLE`: the last checkpoint was durable in time in all 11 runs. A drain that is settling is not overtaken, so the last one can take two waits, and a rollback three (105 s).

# Four small faults of rollbacks, records and readers

Three were leads that models had got from reading, and the simulation found the last. Each has a test in `internal/control/coordinator/history_test.go`.

| Fault | Fix |
|---|---|
| After a backup, a node's record of another checkpoint with the same ID counted as one of the two that a save needs, and was never replaced. | The leader compares the epochs' nonces, and has the node forget it. |
| A drain that ended between a rollback's start and its save cleared the list of what the rollback spares. Now that rollbacks drain first, that would have been the rule. | The list stays while a rollback is pending. |
| On the way to an abandoned branch, `--pin-newer` missed what it left if that had a lower ID. | It pins whatever the job descends from before the rollback, and not after. |
| A reader whose orders were older than the drain found only bad copies on the nodes. A new leader then listed the checkpoint as lost, though the store had it. | The store's copy is blamed only if a reader has blamed it. |

# With no agents, `rollback --pin-newer` does not pin saved checkpoints that an earlier rollback had left and the job had returned to

Script: `test/privileged/copies/pin-newer-skips-rejoined.sh`.

**Found by** a model, as a tester.

The class is LOSS, and the trigger is unusual: a rollback is undone, and a later one with `--pin-newer` is given with no agents, while those checkpoints are still only on the nodes. There is no fault.

The flag's help and the changelog say that `--pin-newer` pins all that the rollback leaves, and promise 8 keeps every pin.

Steps 20 and 30 are saved. The operator rolls back to step 10, and forward to step 40. After the allocation, the operator rolls back to step 10 with `--pin-newer`. The next agents have steps 20 and 30 whole, do not pin them, and delete them as the job goes on. Without the first two rollbacks, both are pinned and drained.

The cause is `leftToPin` in `catalog/rollback.go`. It asks only whether the first gap that holds the checkpoint has `Pins`, and that is the gap of the rollback that was undone.

Release 0.5.0 has it too.

**Fix.** Each gap with `Pins` counts if the job descended from the checkpoint just before it, which the earlier gaps tell.

**Elsewhere.** The same test now decides whether such a rollback pins again what was once unpinned.

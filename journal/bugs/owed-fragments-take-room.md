# Parts of lost checkpoints that the rule names are spread to new nodes and never given up, so saves stop

Script: `test/privileged/copies/owed-fragments-take-room.sh`.

A model found it, on the real programs. The class is PROMISE. The trigger is an ordinary fault: a job with a rule in steps and a lagging store is killed, and its next allocation has one of the old nodes. 0.5.0 did not have it; [the gate](../one-gate.md) brought it.

The promise is that lost checkpoints go for room, so that saves go on.

`kedge list` shows steps 10 and 20 as "lost" and "owed to the store". Their remains are even repaired onto the new nodes. After three saves, calls fail with "no room", on nine states of disk, while the store lags. The two can never drain, and the rule lets them go only after 50 more periods.

The cause is `expendable` in internal/control/coordinator/collect/room.go, which on nodes with disks is false for a checkpoint that has lost its holders and is older than the restored one. `owedBy` in internal/control/catalog keeps it too. The step that used to drop such checkpoints in a shortage (`owedLess`) is gone.

**Fix.** What is left of an older checkpoint that is lost is not repaired, and goes once a holder lacks room for the next checkpoint, unless it is pinned. The first version waited for a shortage, and the script still failed, with the other nodes full.

**A second cause.** The script later failed now and then on a busy machine, and in one of nine runs with stalls. The leader took the fragments for strays, since their run was of another epoch, and so left them for 5 s more. The second call found that node full, and its partner's copy went at once to a third. A copy stays where it was saved, so that node ran out of room two calls later, and saves stopped for a whole drain. A hedge that wins does the same on disks of just eight states: when one of four agents was paused for 1.5 s, later calls failed in 2 of 12 runs, and in none of 12 after the fix.

Now the copy of a known checkpoint is no stray. That cause was found second: with only the next change, one of 20 stalled runs still failed. A disk also refuses a further copy if it has room for its own share and no more. After 5 s the sender insists, so a partner that stays slow or full is still passed by. That wait is the cost, and only on such disks. Moving the copy home afterwards was weighed, but the record fixes which copies stay, so that no two drops can cross.

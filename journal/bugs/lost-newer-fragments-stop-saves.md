# A job never saves again if one of its nodes is full of lost checkpoints that are newer than the one it restored

Script: `test/privileged/copies/lost-newer-fragments-stop-saves.sh`.

**Found by** a model, as a tester.

The class is HANG, and the trigger is ordinary: a rule in steps runs ahead of the store, the allocation is killed, and the next one has only some of the old nodes. The loss of several nodes within one allocation does the same.

Promise 7 says that lost checkpoints go for room, and so does a newer one of an earlier allocation that the job has resumed without. The brief asks that the system cope with a lagging drain and with correlated failures.

Steps 10 to 40 wait for the store and fill the disks, which is now the normal state under such a rule. The next allocation has one old node, lists them as lost, and resumes from step 2. Every call then fails for want of room on that node, although the store is idle and well. The events say that saves now go through the store, but those fail too, and the node is later called sick. The agents were given `--disk`; the automatic cap was not tried.

The cause is in `collect/room.go`. `remnant` covers only a checkpoint that is older than the newest whole one. `expendable` otherwise wants `k.Lost()`, which only damage sets, or `PassedOver`, which only the run's first save sets. So the fragments can go only after a save, and the save needs their room.

Release 0.5.0 does not have it: the script passes there. It is a regression.

**Fix.** When the store is idle and the nodes are full of checkpoints that it cannot take, the job saves through the store, and a shard now needs no room on its own disk for that. Nothing is deleted for room. Retention drops the fragments once the job has gone on, and saves then return to the nodes. To delete them at once was weighed, but their holders may return, and it would do nothing for pins.

**Cost.** Those first saves each take a drain.

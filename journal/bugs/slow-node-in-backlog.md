# A slow node was not replaced while earlier saves were open

Script: `test/privileged/stalls/slow-node-in-backlog.sh`. A model suspected it by reading 0.6.0, and another showed it on the real programs.

**How it showed.** A job made a required call every second, and did not wait for it. One node's link turned thin, so that it took 4 to 8 s for a bundle, and the others 0.03 s. With the larger bundles, release 0.6.0 still called all well after 110 s, with 81 s of work at risk and two spares idle.

**Cause.** A node's time for a save ran until that save was the oldest open one. So the others' times included their wait for the laggard, it never took three times their median, and each commit forgave it. With plain calls, the skips had counted against it.

**Fix.** While a node's bundles queue, it is also judged by its time at work: from the call, or from the end of its last bundle if that is later. That is late beyond six times the others' median, and a second at least, once the save itself has taken 5 s.

[That way of timing was rejected before](one-slow-save-evicts-healthy.md), because a healthy node that shared a thin link took 7.7 s against a limit of 6.6. Six times the median makes that limit 13 s. The first try kept the usual margin of 5 s. A node that took 4.2 s for each bundle then stayed, while every save came 37 s late.

**Result.** The node is called sick 18 s after its link turns thin, and the job runs without it after 53 s, on a busy machine. The rest is the next launch's wait for the open saves.

**Tests.** The script, and `TestANodeIsSickForItsOwnPaceWhileEarlierSavesAreOpen`. Both failed before the fix. The second also has the shared link, and a job whose nodes are all slow.

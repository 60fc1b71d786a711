# Donors were released on the strength of an unfinished drain

Seeds 217, 228 and 1855 of `TestHandOversLoseNothing` showed it. A model traced it. It was not shown on the real programs.

**How it showed.** The old nodes were released while a kept checkpoint was neither durable nor in two new domains, against promise 16.

**Cause.** The release asked whether repair had anything left to do. Repair leaves out a bundle that a drain has written, if the nodes have no second domain, no room, or no copy to start from. So once the last bundle was written, the donors went, before the manifest and the log entry. If that drain was then left, the checkpoint had one copy or none.

**Fix.** The survey also counts the bundles that lack good copies in the new allocation, whatever repair could do, and the release goes by that count. An idle store drains any checkpoint that only it can make safe.

**Test.** `TestTheFilesOfAnUnfinishedDrainReleaseNoDonor`.

**Cost.** In those cases the donors stay until the drain has ended, or the checkpoint has expired.

## Beside it

- Seed 1371 had `kedge clean` delete an older checkpoint while it was being drained for the donors' sake. It now ends that drain first, or waits for its manifest. `TestCleanEndsADrainForTheDonorsBeforeItsCheckpointGoes` shows it.
- The simulation had been loosened to let any abandoned checkpoint become durable while there are donors. It now allows that only for one that the new nodes lack in two domains, and the leader leaves any other such drain.
- Seeds 145, 375, 545, 975 and 1485 took 8 s to resume with no fault. That was the model's doing. Its agents guessed at the leader, one of up to 24 nodes in each tick, and in each of these seeds one agent guessed wrong for 7.0 to 8.1 s after it had read the lease. A real agent dials the lease's addresses. In the seeds without faults, an agent now goes there after 3 s. The limit on the resume is unchanged, and so are the seeds with faults.

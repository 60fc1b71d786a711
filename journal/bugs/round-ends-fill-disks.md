# The end of a VeloC round left no room for the next call

Script: `round-ends-fill-disks`. A model that tested the fix for [veloc-three-names](veloc-three-names.md) found it. No release had it.

**How it showed.** With three names, a slow store and the disk that the agents ask for, each call from the sixth on stood until its deadline. The skip said to check or replace the nodes.

**Cause.** The end of the last round was a fifth checkpoint on disks that are sized for four, and nothing could be given up. A skip at the deadline never named a lack of room.

**Fix.** Once a node has no room, the earlier calls of an unfinished round are no longer kept as the last saved. The newest checkpoint carries their versions, and the program would fall back to the end of the round before, so no version is lost.
Asking for more disk would have refused jobs that ran under release 0.3.0. A skip at the deadline now names the node that had no room.

**Tests.** The script, and `TestTheLastWholeRoundIsKept`, which now also runs without room.

**Cost.** Such a job has one saved checkpoint fewer in the middle of a round. Names that are written at different intervals can keep several ends, and their calls are still skipped if those do not fit.

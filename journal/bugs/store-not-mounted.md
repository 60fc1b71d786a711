# A job started over because its store was not mounted

Script: `store-not-mounted`. A model that tested the limits that the manual admitted found it.

**How it showed.** With the store's file system unmounted, the agents made a new store in the mount point, and the job ran from step 0 and exited
with 0. The node's disk held the real job's copies all the while.

**Cause.** An empty directory was always a new store.

**Fix.** Each home on a node's disk notes its store's location and the mount point that it was under. An agent that finds an empty store refuses
to start if a home names that location, and the mount is gone. The message gives both ways on.

Refusing wherever the node has copies for that path was the first idea. It would also refuse `rm -r checkpoints` followed by a new run, which is how
people start afresh. The mount tells the two apart, since deleting a store leaves its file system in place.

**Test.** The script.

**Cost.** One small file in each home. A node that is diskless, is new to the job, or last ran it under 0.3.0 has no note and cannot tell. If all
nodes are like that, the job still starts from the beginning, and the real store is not harmed.
